# A region drop ignored a drained spare node

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. It gave the lead, and a Go test confirmed it: with the only spare node drained, a drop left six global voters instead of seven.

**Cause.** The allocator chooses only active nodes, although a drained one votes.

**Fix.** A drop fills the remaining positions with drained nodes that answer.

**Cost.** A node may gain a vote after its drain was checked. Stopping it leaves the group as tolerant as it would be without that voter.

**Test.** `TestDrainedNodeReplacesTheGlobalVoterOfADroppedRegion`.
