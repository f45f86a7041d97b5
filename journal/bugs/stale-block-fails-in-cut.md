# A bounded-stale block could read a cut-off region only in its first query

**Symptom.** Found by a model testing faults. With a bound of an hour, a block read a global row and then a row of a cut-off region, and got `58R01`. In the other order it worked.

**Cause.** Only the first query could lower the snapshot, and the replicas of a cut-off region never reach a later one.

**Fix.** Once a later query finds the home unreachable, it lets the replica answer within its bound. If the earlier reads have the same values at that timestamp, the block moves there and the query restarts.
Each query still reports its own timestamp. A block that has evaluated `read_timestamp()` does not move, since its client may take that value for all its rows.

**Cost.** Such a query reads the block's earlier rows twice more. Without a cut nothing changes.

**What remains.** `58R01` if an earlier result has changed since the cut. No snapshot then has both results.

**Test.** `TestStaleBlockMovesBackToThePartitionedRegion`.
