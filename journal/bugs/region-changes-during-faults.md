# Three defects of region changes

**A restart during a drop.** Found by a model testing the operator's tools. A global voter that the quorum still needed was refused at its restart,
because its region counted as dropped, and every region stopped. A member of that region is now admitted until it is decommissioned. Test:
`TestVoterOfARegionRestartsDuringItsDrop`.

**Last copies.** Found by a model reading the code. A drop removed the region's read replicas of groups without a quorum. It now waits for their
leaders, like a [decommission](last-copy-deleted.md). Test: `TestS20DropKeepsTheReadReplicasOfALostRegion`.

**Blocks with DDL.** Found by a model testing the operator's tools. One step failed an open block with `40001`, because pending schema changes
required an unchanged generation. They now follow S22 like other writes, and create the partitions that a new region needs. Test:
`TestS22SchemaChangeInABlockOutlastsOneStep`.
A step that was the very first schema change, which takes a cluster without a root password, still failed open blocks: that change writes all initial descriptors.
A transaction on the initial catalog now depends on one row instead, which only changes of an initial object or of a schema write. Test:
`TestFirstSchemaChangeConflictsOnlyIfItAffectsInitialObjects`.
