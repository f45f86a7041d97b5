# An `UPDATE` failed with `53200` or `54000` although it had committed

**Symptom.** Found by a model testing error codes against stored data. On a node whose heap is above 80% of `GOMEMLIMIT`,
`UPDATE documents SET views = views + 1 WHERE id = 1 RETURNING *` on a row of 2 MB fails with `53200`, and `views` has increased. A result row over 256 MiB
does the same with `54000` on any node. [guarantees.md](../../docs/guarantees.md#what-a-client-does-on-each-error) says that neither class has committed, so a client's retry applies the update twice.

**Cause.** `checkResultRowSize` in `internal/sql/client.go` raises both errors while a row is encoded, and two paths encode rows after the commit.
`writeCommittedRow` does so for an escrow update that returns its counter, and converts only a decoding error to `40003`.
`forwardStatement` calls `deliverResult` after the home region has committed.

**Fix.** Both paths encode through `writeCommittedResult`, which reports such an error as `40003`, with the cause in its message.

**Elsewhere.** Every other statement encodes its rows before it commits, except `EXPLAIN ANALYZE` of a single write. That is unchanged: its error would need a plan with a line of over 1 MiB.

**Test.** `TestErrorInACommittedResultIsAnUnknownOutcome` failed on both paths without the fix. On real processes, the case above now gives `40003`.
