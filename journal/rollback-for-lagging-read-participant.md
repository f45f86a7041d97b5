# Open: a recovery rolls back commits that only read a group whose copy lags

**Found by** a model that looked for the cause of [a needless rollback](rollback-for-read-only-participant.md) elsewhere.

**How it showed.** The node with the read replica of `users` was stopped. Twenty transactions each read an unchanged row of `users` and inserted into
`orders`, in another group of the same region, which was then lost. The recovery kept 0 of 20 orders, although their copy had them all.
Without the reads it kept 20. The plan prints the earlier timestamp for `orders`.

**Cause.** `findPartialLocalCommits` in `internal/recovery/outcomes.go` counts a commit as partial if any participant's copy lacks it.
`PrepareRequest.Participants` and the stored outcomes do not tell readers from writers.

**Fix.** Open, and not attempted. Each prepare and outcome would have to list the writing participants, which changes the log, the stored state and the
protocol. Keeping a commit would also keep what it derived from a lost write in the group that it read.

**Test.** `test/knownissues/testdata/operator/rollback-for-lagging-read-participant.py`, an expected failure.
