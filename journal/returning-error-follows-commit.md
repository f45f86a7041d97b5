# Open: an `UPDATE` fails with `53200` or `54000` although it has committed

**Symptom.** Found by a model testing error codes against stored data. On a node whose heap is above 80% of `GOMEMLIMIT`,
`UPDATE documents SET views = views + 1 WHERE id = 1 RETURNING *` on a row of 2 MB fails with `53200`, and `views` has increased. A result row over 256 MiB
does the same with `54000` on any node. [guarantees.md](../docs/guarantees.md#what-a-client-does-on-each-error) says that neither class has committed, so a client's retry applies the update twice.

**Cause.** `checkResultRowSize` in `internal/sql/client.go` raises both errors while a row is encoded, and two paths encode rows after the commit.
`writeCommittedRow` does so for an escrow update that returns its counter, and converts only a decoding error to `40003`.
`forwardStatement` calls `deliverResult` after the home region has committed.

**Possible fix.** Catch errors that are raised on those two paths, and report `40003`. Or omit the memory check for a row that is already committed, and lock exclusively if the result could exceed the size limit.

**Test.** `test/knownissues/testdata/clients/returning-error-follows-commit.py`, an expected failure.
