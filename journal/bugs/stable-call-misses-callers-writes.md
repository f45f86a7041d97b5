# A function missed the writes of its caller

Found by three models that tested 0.4.0. A trigger that checked the stock with a `STABLE` function allowed 8 reservations of 5 units.
The same call missed the commit of an advisory lock's previous holder, and `DELETE ... WHERE count_rows() > 4` deleted all 10 rows.

**Cause.** An expression without a subquery is evaluated without a frame, so its stable callee inherited the view of the client's statement.
A mutation read its source in batches, so a volatile filter ran for all rows before the first write. A function of a schema change could insert behind the position of its pass.

**Fix.** `Call.NeedsView` is set while a volatile routine is between statements. `runInNewFrame`, which starts every nested statement, then flushes and takes a new view.
An expression that calls both a stable and a volatile routine gets a frame of its own. The source of a mutation that calls a volatile routine yields one row at a time.
A write to a table whose rows a schema change is processing gets `55006`.

**Rejected.** A frame for every expression with a call would flush for each call of a function that reads nothing.

**Cost.** A mutation whose source calls a volatile routine locks its rows one by one. Other statements are unchanged.

**Test.** `visibility.sql`, `differences.sql` and `TestStableCallSeesTheCommitOfThePreviousLockHolder` in `internal/sql/routine`.

**Regressions.** A model that reviewed the fix found that the cost above was incomplete. A trigger with a stable or immutable helper flushed for each row, which took 3.7 s for 300 rows at 10 ms.
A read-only statement now defers the flush until it, or a statement within it, reads a written table or starts a subtransaction (`deferredFlush`).
Skipping the flush for a plan without tables would have hidden the writes from the body of its loop. An expression that calls both a stable and a volatile routine defers it too.
Also, `55006` came for an `ON UPDATE CASCADE` that no assigned column could cause. The check now needs a compiled writer of the table.
The tests are `TestHelperThatReadsNoWrittenTableKeepsTheBatch`, `visibility.sql` and `differences.sql`.

A filter with a pure function of the default volatility took 3.3 s for 300 rows. A source now keeps its batches if the function provably uses no table: its body and all routines
with a name that it calls have only queries without a relation, and no domain's check calls a routine (`TestVolatileFilterThatUsesNoTableKeepsTheBatch`).
Returning to batches after some calls without a statement would be wrong for a function that reads only for certain rows.
