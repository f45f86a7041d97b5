# A wait for a cut-off region kept a hold in a third

**Symptom.** Found by a model testing faults. A transaction reserved the last unit in another region, and then waited for a cut-off one. Local buyers of that unit waited 5 s.

**Cause.** A remote hold is logged as an attempt at once, and the release of locks spared groups with a logged attempt.

**Fix.** Before its commit has begun, the transaction aborts its attempts. None can have committed by then. The commit names no aborted attempt, so it prepares
those writes again and checks their conditions (S7).

**What remains.** A commit that itself waits for the region aborts its attempts only as its state machine decides.

**Test.** `TestWaitForPartitionedRegionReleasesRemoteHold`, which also heals the cut and checks that the unit is sold once.
