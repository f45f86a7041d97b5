# Placement and low disk space deleted the last copy

**Symptom.** Found by a model testing the recovery of regions on real processes. After the loss of a region, a decommission, the dead-node timeout or
two seconds of low disk space deleted the only read replica, and the recovery kept 0 of 1,000 rows.

**Cause.** Placement required a leader only for groups of its own region, and a node destroyed every read replica that was no longer listed or that it
dropped for space.

**Fix.** The rule is where replicas are destroyed (`findUnneededGroup`), so it covers every cause: the group must have retired, or have shipped a
closed timestamp from after the replica became unneeded. Only a leader with a quorum closes one. A check in placement alone would race with the loss,
which the test with a delay of 1 s shows. Placement also leaves the replicas of a stalled group listed (repair, zones, load and disk balancing), so
that the recovery knows which unreachable node may have a copy. A decommission ends only when the node has no read replica left.

**Cost.** A decommission waits while a region whose read replica the node has is lost or cut off. A nearly full node does not reclaim the space of
those replicas meanwhile.

**Tests.** `TestS20DecommissionWaitsForTheRecoveryOfItsLastCopy`, `TestS20DeadNodeKeepsTheLastCopy` and `TestS20LowDiskSpaceKeepsTheLastCopy`.
