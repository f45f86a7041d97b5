# An update that changed no value filled the disks of its voters

**Found by** a model that tested the [operation records](../design/operation-records.md), on real processes. No release has it.

**Symptom.** An `UPDATE` of a large published table that changed nothing ended two of three voters with a full disk, again at each restart.

**Cause.** The record of such an update holds the whole row. All records were exempt from the checks and reservations of disk space, so that a `DELETE` can free a full disk.

**Fix.** Only records without a value are exempt, which those of a plain `DELETE` are.

**Test.** `TestFullDiskOfAVoterRefusesOnlyGrowthOfItsGroups`.
