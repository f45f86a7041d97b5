# A region drop waited for a dead replacement voter

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. The node that was to replace a dropped region's global voter died before its promotion. The drop waited until it returned.

**Cause.** Raft keeps the old voter until the promotion, and placement removes a dead voter only if it has a spare node or a surplus.

**Fix.** While Raft has a voter of a dropped region, a dead listed voter that was never promoted is unlisted. Its region lists it again when it returns.

**Cost.** The group has one voter fewer until then, as it has if the node dies before the drop.

**Test.** `TestDeadReplacementVoterDoesNotBlockARegionDrop`.
