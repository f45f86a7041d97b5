# An outage of a surplus voter shrank the global group

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. The first node of an added region registered and died. After an outage of an old voter longer than `--dead-node-timeout`, the global group kept two voters, so one crash stopped every region.

**Cause.** `repairGroup` kept a healthy surplus voter until the other regions had listed theirs, but removed a dead one. The region's target was already lower, so nothing listed it again.

**Fix.** A dead surplus voter stays too, unless a spare node replaces it or the operator decommissions it.

**Cost.** None.

**Test.** `TestDeadSurplusGlobalVoterStaysUntilTheNewRegionHasListedItsVoter`.
