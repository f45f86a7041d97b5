# A region's drop deleted the only current read replica

**Symptom.** Found by a model testing the recovery of regions.
While one read replica of a group was paused, `region drop` deleted the other. The recovery
of the group's home region then had only the outdated copy.

**Cause.** The drop waited only for groups without a leader.

**Fix.** It also waits while the region has a current read replica, and those of the other regions all lag.

**Cost.** The drop lasts until one of those has caught up or has been replaced.

**Test.** `TestS20DropOfARegionWaitsForAnotherCurrentReadReplica`.
