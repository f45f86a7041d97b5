# A waiting direct commit keeps its locks after a recovery

**Found by** a model testing the open leads of earlier testers.

**How it showed.** A direct commit with `unavailable_timeout = '90s'` waited for a region that was then lost and recovered. Its row in a healthy region was still locked 15 s after `Recovered`,
and over 45 s in a run under load. With the default timeout the row is free by then. With `direct_commit = off` the same `COMMIT` failed with `40001` within 2 s.

**Cause.** Not traced. The calls of a commit [repeat for a fenced group](waiting-statement-misses-recovery.md) until the timeout, which would explain it.

**Fix.** `direct_commit` was removed.

**Test.** `TestDirectCommitsOfRelease030AreResolved` requires that the setting is refused. `TestS20CommitThatWaitedOutAFenceFailsAndStoresNothing` covers a commit that waits during a recovery.
