# A decommission waited for a dead node of an added region

**Found by** a model testing the operator's tools.

**How it showed.** The first node of an added region died just after it had listed itself as a global voter. `node decommission` of a global voter in
another region, which had a spare node, had not ended after six times `--dead-node-timeout`. The dead node cannot be decommissioned either,
because its region would have too few nodes (`55000`). No data is at risk.

**Cause.** `repairGroup` in `internal/placement/repair.go` unlists the surplus voter once the added region has listed its own. Raft keeps the
surplus voter until that one is promoted. Placement keeps a dead listed voter unless it has a replacement, or `blocksRegionDrop` holds. So
`isConverged` stays false in the healthy region, and `isUnreferenced` requires it for each of that region's nodes.

**Fix.** In that state the decommissioning region's coordinator also polls the listed voters of other regions that have not been promoted. After
`--dead-node-timeout` without a reply, it lists a node of its own region instead, in one change. If the dead node returns, it lists itself again.

**Options.** The added region has no coordinator, so it cannot unlist its own node. Unlisting it without a replacement would
[shrink the global group](region-change-shrinks-global-group.md), to two voters in a cluster of one region. Replacing a voter that still answers
would restart its copy again and again.

**Elsewhere.** A region drop already handles a dead replacement. The voters of a regional group have one planner.

**Cost.** The decommission waits for `--dead-node-timeout`, counted from its own start. It still waits if its region has no live, active node that is unlisted.

**Test.** `TestDeadVoterOfAnAddedRegionDoesNotBlockADecommission`, which also checks that the group keeps five voters.
