# Keys of unreplicated rows left their region

**Found by** a model that searched other regions' disks for the keys of a table with `read_replicas = 0`.

## Checkpoints

**Cause.** A job's checkpoints and outputs are global rows. They have the key at which each range continues, and the first keys of a backup's files.

**Fix.** For a home with such rows they are encrypted. The key is one permanent row in that region's unreplicated partition, and a coordinator elsewhere has it only in memory. The plain
part keeps the sizes that the job's status needs. If the region is lost with the key, the job repeats its work in that home.

**Rejected.** Storing the checkpoint itself in the region. The end or the rollback of a job would then need that region, to delete it.

**Test.** `TestCheckpointTakesNoUnreplicatedKeyToAnotherRegion`, which also resumes from the checkpoint.

**Cost.** One regional transaction for each execution and home. It applies from cluster version 6 on.

## Range boundaries

Open: `TestRangeBoundaryStillTakesAnUnreplicatedKeyToAnotherRegion`. A split is a row of its own partition. A move puts the keys at both ends of the range into the directory, which is in the global log.
