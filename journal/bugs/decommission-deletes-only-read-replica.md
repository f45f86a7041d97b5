# A decommission deleted the only read replica before its replacement had rows

**Symptom.** Found by a model testing the operator's tools. The home region was lost just after `node decommission` had
returned. The recovery kept 0 of 30,000 rows, which the old read replica had held.

**Cause.** Placement swapped the two nodes in one record, and the unlisted replica destroyed itself at the next closed
timestamp. Balancing by load, disk and zone and the dead-node timeout used the same function.

**Fix.** `moveReplica` adds the new read replica and keeps the old one at the end of the list. `repairGroup` removes it
once another one of the region is current, or if it is empty, or if its node is both dead and decommissioned. A
replacement that dies is replaced in turn.

**Cost.** A decommission lasts until the copy is complete. It waits while no other node of the region can hold the
replica.

**Test.** `TestS20ReadReplicaStaysUntilItsReplacementIsCurrent`, `TestDeadReplacementOfAReadReplicaIsReplaced`.
