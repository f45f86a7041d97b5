# A region's drop discarded a stopped current replica

Found by a model testing the latest fixes. `region drop` waited for the only current read replica of a group, but ended when that replica's node stopped. A later recovery had older rows.

**Cause.** An unreachable replica counted as outdated.

**Fix.** The drop remembers each group that had a current read replica, and waits for one in another region.

**What remains.** A drop that starts while the node is stopped still discards it. Waiting for every unreachable replica would block the drop of one of two lost regions.
If the home region is lost at the moment that the node restarts, the recovery also has older rows, with or without a drop.

**Test.** `TestS20DropOfARegionWaitsForAnotherCurrentReadReplica`.
