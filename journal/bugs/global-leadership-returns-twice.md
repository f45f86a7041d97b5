# The global leadership could return in two transfers

**Found by** a repeated run of `TestGlobalLeadershipReturnsInOneTransfer`, which failed 3 of 192 times. After the primary region's cut healed, its second voter took over, although the first returned only 0.5 s later. Each transfer stalls global commits for a second.

**Cause,** by reading. A successor must have been eligible for 1 s. But the transport redials an unreachable peer once a second, so the leader may notice the first voter over 1 s after the second. Whether 0.4.0 fails as often was not measured.

**Fix.** A leader that need not leave waits 1 s longer for any successor but the first voter. A degraded or ineligible leader leaves as soon as before.

**Test.** The same test, unchanged. It fails without the fix only now and then, and passed 384 of 384 runs with it.
