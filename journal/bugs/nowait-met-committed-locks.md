# `NOWAIT` met the locks of an acknowledged global commit

Found by a model running `TestClusterAgainstPostgres` with seed 17, which failed in about one run of three. A `FOR UPDATE NOWAIT` on a global table got `55P03`,
although no transaction was open. One client shows that by updating the table just before.

**Cause.** The gateway acknowledges a commit when its timestamp has settled, but the leader released its locks only at its next periodic sweep.

**Fix.** `NOWAIT` and `SKIP LOCKED` run that sweep first.

**Elsewhere.** A rollback, a commit without writes and a commit of several regional groups release their locks by a notice that they do not wait for. A request from a
nearer gateway could [meet those locks too](nowait-met-ended-transaction.md).

**Test.** `TestNoWaitIgnoresTheLocksOfAnAcknowledgedGlobalCommit`.
