# `NOWAIT` met the locks of an acknowledged global commit

Found by a model running `TestClusterAgainstPostgres` with seed 17, which failed in about one run of three. A single client updated a global table, and its
next `FOR UPDATE NOWAIT` got `55P03`.

**Cause.** The gateway acknowledges a commit when its timestamp has settled, but the leader released its locks only at its next periodic sweep.

**Fix.** `NOWAIT` and `SKIP LOCKED` run that sweep first.

**Elsewhere.** A commit of several regional groups releases its locks by a notice that it does not wait for, so such a request can still meet those.

**Test.** `TestNoWaitIgnoresTheLocksOfAnAcknowledgedGlobalCommit`.
