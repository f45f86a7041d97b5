# A region's drop discarded a stopped current replica

Found by a model testing the latest fixes. `region drop` deleted the only current read replica of a group while its node was stopped. A later recovery had older rows.

**Cause.** An unreachable replica counted as outdated. A first fix remembered the replicas that the drop had seen current, which missed one that was stopped at its start.

**Fix.** The drop keeps no state. It waits until another region's replica is current, or is known to be as new as its own.

**Cost.** If both are unreachable, the drop waits until one returns or is replaced, or until the operator decommissions the node.

**What remains.** A read replica has no log. If it crashes and the home region is lost before it has caught up, it has the rows of its last flush, with or without a drop.

**Test.** `TestS20DropOfARegionWaitsForAnotherCurrentReadReplica`.
