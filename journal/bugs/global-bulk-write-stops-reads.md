# A bulk write of global rows stopped reads everywhere

**Found by** a model that restored a table into a running cluster of 300 nodes.

**How it showed.** The restore made no progress for 160 s, the global term rose by 23, and reads of other tables got `58R01`. On 15 nodes that shared 300 Mbit/s, 22 of 1,073 reads failed.

**Cause.** The leader logged bulk writes at a fixed 50 MB/s. On a slower network they queued ahead of the closed timestamp, which every read needs. The queue also made the leader
appear slow, and each new leader restarted the staged transactions.

**Fix.** Every large write of global rows is preloaded, and [the preload waits for the nodes' lag](../design/bulk-pacing.md). That covers restores, `COPY`, index builds and large statements.

**Tests.** `TestGlobalLoadFollowsASlowNetwork`, in which the load and all five readers got `58R01` before. `TestGlobalLoadDoesNotWaitForAFailedNode` bounds the cost of a failed node.

**Measured** twice on those 15 nodes: none of 4,696 and 4,511 reads failed. The restore took 64 and 62 s instead of 26 s, so it leaves over half of that network unused.

**Remaining.** A transaction of under 4 MiB is one log entry. The pacer delays what follows it, but cannot divide it. The run on 300 nodes was not repeated.
