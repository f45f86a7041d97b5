# Keys of unreplicated rows left their region

**Found by** a model that searched other regions' disks for the keys of a table with `read_replicas = 0`.

## Checkpoints

**Cause.** A job's checkpoints and outputs are global rows. They have the key at which each range continues, and the first keys of a backup's files.

**Fix.** For a home with such rows they are encrypted. The key is one permanent row in that region's unreplicated partition, and a coordinator elsewhere has it only in memory. The plain
part keeps the sizes that the job's status needs. If the region is lost with the key, the job repeats its work in that home. [A backup uses its location instead](checkpoint-outlives-its-key.md).

**Rejected.** Storing the checkpoint itself in the region. The end or the rollback of a job would then need that region, to delete it.

**Test.** `TestCheckpointTakesNoUnreplicatedKeyToAnotherRegion`, which also resumes from the checkpoint, and `TestJobRepeatsItsWorkWithoutTheKeyOfItsCheckpoint`.

**Cost.** One regional transaction for each execution and home. It applies from cluster version 6 on.

## Range boundaries

Open: `TestRangeBoundaryStillTakesAnUnreplicatedKeyToAnotherRegion`. A split is a row of its own partition. A move puts the keys at both ends of the range into the directory, which is in the global log.

**Tried.** `planner.addMove` widened each move in an unreplicated partition to its whole keyspace. The test then found no key in another region, but the table's two ranges stayed in one group.
No such table could outgrow one group or spread its load, and `move_range` would move a whole table. That removes what works today, so it was not kept.

**Why no local change suffices.** A gateway in any region picks a key's group from its own directory, without a message. Whatever it stores for that, anyone with its disk can run the same
comparison, and find each boundary by binary search. Hashing or order-preserving encryption therefore hides nothing, and a shorter separator still has a prefix of the key.
Only the home region may store those boundaries, and the others must fetch them into memory. Three things rely on the present form:

- The directory is published with the global log entry that changes it, under the replica's mutex, so a node that has read the schema knows every fence (S20). That step cannot wait for another region.
- The end of a move, and the reassignment of a fenced group's spans, edit the entries in a global transaction. The second runs when the region's groups have no quorum.
- Reads at older snapshots find former owners by comparing successive directories.

A design would keep whole keyspaces in the global directory, and add a second level inside the region with its own versions, cache and recovery.
