# After a clean restart, a bounded-stale block could not read a cut-off region in a later query

Found by a model testing the fixes for cuts. After a global write and a restart of the client's node, the block's second query got `58R01`, although it worked as the first.

**Cause.** [Moving the block back](stale-block-fails-in-cut.md) compares its earlier reads, which include the schema version, at the older timestamp. The restarted node lacked those rows, which counted as a difference.
Only a statement's own reads [went to the global leader](restart-in-cut-ends-stale-reads.md) in that case.

**Fix.** Both paths use `tryRedirectGlobalReads`. No other path reads rows at a past timestamp for a bounded-stale transaction.

**Cost.** WAN round trips for a query that used to fail. Not measured.

**Test.** `TestStaleReadOfAPartitionedRegionOutlastsARestart`.
