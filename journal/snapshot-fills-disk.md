# A snapshot needed space for a second copy

**Symptom.** Found by a model testing storage.
A restarted voter with 1,000 MiB of rows on 1,900 MiB filled its disk with every snapshot, and never caught up.

**Cause.** The import is written beside the old rows, and checked no free space.

**Fix.** An import checks before each chunk. Just above the reserve it asks the leader whether the other voters are a live, current majority. If so, the
replica is destroyed and rejoins under a new identity (S12). Otherwise it keeps its copy, the import may use half of the reserve, and retries back off.

A newer closed timestamp is no proof of such a majority, because this voter's heartbeats may support the lease. Keeping the Raft identity with an
empty store was rejected too: the replica's closed timestamp and lease support would have to be carried over.

The first version passed its test and failed on real processes: an idle Pebble does not compact the range deletion of a destroyed replica, so no
space came back. `Destroy` now excises the group's span. That also applies to dropped read replicas.

**Cost.** The group has one voter fewer until the replica is refilled. There is a new method between nodes.

**What remains.** The global group's replica is never destroyed, so its snapshot needs the space for a second copy.
A model testing this fix stopped a group by killing its leader during the rejoin, for a snapshot that would have fitted within the reserve. Destroying the replica only at
half of the reserve kept the vote, but left the disk below its reserve, and no write committed in 20 s either. That change was not kept.

**Test.** `TestS20SnapshotReplacesTheOldCopyOnlyWithAQuorumOfOtherVoters`, `TestDestroyFreesTheFilesDespiteAnotherGroupsSnapshot`.
