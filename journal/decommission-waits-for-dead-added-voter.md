# Open: a decommission waits for a dead node of an added region

**Found by** a model testing the operator's tools.

**How it showed.** The first node of an added region died just after it had listed itself as a global voter. `node decommission` of a global voter in
another region, which had a spare node, had not ended after six times `--dead-node-timeout`. The dead node cannot be decommissioned either,
because its region would have too few nodes (`55000`). No data is at risk.

**Cause.** `repairGroup` in `internal/placement/repair.go` unlists the surplus voter once the added region has listed its own. Raft keeps the
surplus voter until that one is promoted. Placement keeps a dead listed voter unless it has a replacement, or `blocksRegionDrop` holds. So
`isConverged` stays false in the healthy region, and `isUnreferenced` requires it for each of that region's nodes.

**Fix.** Open. `blocksRegionDrop` could also hold while Raft keeps a voter that is being decommissioned.

**Test.** `test/knownissues/testdata/operator/decommission-waits-for-dead-added-voter.py`, an expected failure.
