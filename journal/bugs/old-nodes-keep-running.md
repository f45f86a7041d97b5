# Old nodes formed a second cluster

**Symptom.** Found by a model testing the recovery of regions on real processes. Six old nodes that started together after a recovery of the global
group kept running within reach of the survivors. They served an old price and acknowledged writes. So did an old majority after a cut had healed.

**Cause.** Only the join compared fences, and it ended at the first node that admitted it, which was another old one.

**Fix.** Each node asks the global voters for their fence when it starts, and its unreachable peers every second, on anonymous connections. It stops
if one has completed a recovery that it missed. The cluster name of a refused handshake would not do, since an interrupted recovery changes that too
and excludes nobody.

**What remains.** While the two sides cannot reach each other, the old majority cannot tell a recovery from a cut, and must keep serving. After the
heal it serves until its next check.

**Cost.** One further connection attempt a second for each unreachable peer.

**Tests.** `TestS21OldMajorityThatStartsWithinReachServesNothing` and `TestS21OldMajorityStopsOnceItReachesTheRecoveredCluster`.
