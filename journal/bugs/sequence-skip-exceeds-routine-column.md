# A global recovery advanced a sequence past the column that a routine fills

**Found by** the model that fixed [the same error for plain defaults](sequence-skip-exceeds-column.md).

**How it showed.** An `integer` column had the default `draw_id()`, which returns `nextval` of a `bigint` sequence. `region recover global` skipped 2^48 values, and every insert failed with `22003`.

**Cause.** Only a default's own text connected a column with a sequence.

**Fix.** From cluster version 6 on, a sequence gets the narrow distance if it is named in the functions that an `integer` column's default calls, at any depth, or in a trigger's
`NEW.column := ...` or `INTO NEW.column` for such a column. Each schema change compares that set before and after it, and narrows the limit of a sequence that enters or leaves it.
Otherwise a lost `DROP TRIGGER` would let values repeat.

**Rejected.** Treating each sequence in a body as narrow would stop a `bigint` generator 11 minutes into a cut at 50,000 values a second.

**Cost.** Such a sequence stops after 2^25 to 2^26 values of a cut, like a `serial`, also if the function draws from it for another purpose. If some routine contains `nextval`, each schema change
and each reservation visits the defaults and triggers of all tables, [which was slow at first](routine-search-scans-every-body.md).

**What remains.** A value that passes through a trigger's variable, one in an `INSERT` of a function or a client, and `smallint` columns. `TestSequenceInAFunctionStillGivesValuesBeyondItsColumn` shows that.

**Tests.** `TestS21RecoveryKeepsASequenceWithinTheIntegerColumnThatARoutineFills`, and the cases `in_function` and `in_trigger` of `TestS21NextvalReturnsOnlyValuesThatTheRecoveryOfACutOffRegionSkips`.
