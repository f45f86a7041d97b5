# A dead read replica blocked the decommission of another node

**Symptom.** Found by a model testing the operator's tools. `node decommission` did not end while another node of the
region was dead and had a read replica for which there was no spare node.

**Cause.** `repairGroup` returned at the first dead or leaving replica, even if it could not move that one.

**Fix.** It goes on to the next one.

**Cost.** None.

**Test.** `TestDeadReadReplicaWithoutASpareNodeDoesNotBlockADecommission`.
