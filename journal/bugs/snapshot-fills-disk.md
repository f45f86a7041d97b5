# A snapshot needed space for a second copy

**Symptom.** Found by a model testing storage.
A restarted voter with 1,000 MiB of rows on 1,900 MiB filled its disk with every snapshot, and never caught up.

**Cause.** The import is written beside the old rows, and checked no free space.

**Fix.** An import checks before each chunk, and may use half of the reserve. If that is too little, it asks the leader whether the other voters are a live, current
majority. If so, the replica deletes its rows and starts again. Otherwise it keeps its copy, and retries back off. A newer closed timestamp is no proof of such a
majority, because this voter's heartbeats may support the lease.

- The voter keeps its log and its vote, as after the loss of its store. It first waits out the lease that it has supported.
- The files of an import do not count when the node decides whether to refuse writes.
- An idle Pebble does not compact a range deletion. So `Destroy` excises the group's span, and so does an import unless the group has an open snapshot.

**Failed attempts.** The first version (82aceec) destroyed the replica, with its Raft identity, just above the reserve. A model testing it stopped a group by killing the leader during
the rejoin, and inserts still got `53100`. Lowering that threshold alone left the disk below its reserve, because the replaced rows were not freed. Excising at every import
would have removed rows from the snapshot of a concurrent export or read.

**Cost.** The group has one copy of its rows fewer until the replica is refilled. There is a new method between nodes.

**What remains.** The global group's replica is never destroyed, so its snapshot needs the space for a second copy.

**Tests.** `TestS20SnapshotReplacesTheOldCopyOnlyWithAQuorumOfOtherVoters`, `TestVoterKeepsItsVoteWhileItReplacesItsOldCopy`, `TestImportInTheReserveRefusesNoWrite`,
`TestImportCountsItsFilesAndFreesTheOldOnes`, `TestDestroyFreesTheFilesDespiteAnotherGroupsSnapshot`.
