# A recovery ended serial runs too late and too widely

**Symptom.** Found by a model testing the recovery of regions on real processes. A key from the backup was drawn again just after `Recovered`. And
recovering one of two lost regions stopped serial inserts in all healthy ones.

**Cause.** All serial records were deleted, after the region had begun to serve. A new record needs every region.

**Fix.** Records are deleted before that commit, and only those that are newer than the table's source. An older one has seen every key that the
source had then, and later keys are its draws or have markers in the global group.

**Tests.** `TestS23RecoveredKeyIsNotDrawnBeforeTheCommandEnds` and `TestS23RecoveryKeepsARunThatItsCopyFollows`.
