# A paused gateway acknowledged commits that a recovery had aborted

**Found by** a model testing the recovery of regions.

**How it showed.** A gateway in a healthy region was paused under a load of direct commits, with default timeouts. Another region was lost and
recovered. The gateway resumed 2 s after the command had ended, and acknowledged 1 to 17 commits that were in no table, in four of four runs.
If it resumes between the final plan and `Recovered`, the surviving groups can [keep such commits in part](gateway-commits-after-recovery-abort.md).

**Cause.** By the code: the responses of all prepares wait in the gateway's sockets. The recovery aborts the attempts, since no participant
knows of a commit. After it resumes, the gateway reads the responses and reports success without checking its deadline or the fences.

**Fix.** Open. The gateway could report `40003` if the last response arrives so late that a recovery may have begun. Or the recovery could commit
an attempt whose prepare every participant has, the surviving ones included.

**Test.** `test/knownissues/testdata/regions/paused-gateway-acknowledges-aborted-commits.py`, an expected failure.
