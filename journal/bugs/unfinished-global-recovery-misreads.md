# Statements misread rows during a recovery of the global group

**Found by** a model, from reading an [earlier fix](global-recovery-misreads-rows.md), whose documentation only forbade schema changes.

**How it showed.** In virtual time, five nodes lost three and the last schema changes, and the recovery was interrupted after the start of the new log.
A lookup through a revived index missed a row, and a new column showed the values of a lost one.

**Cause.** The new log serves before the commit that skips identifiers and marks the tables for repair.

**Fix.** The rule for sequences now covers both. While the catalog precedes the last recovery, schema changes and the secondary indexes of regional tables fail with `58R01`.

**Test.** `TestS21UnfinishedGlobalRecoveryMisreadsNoRowOfALostSchema`.

**Cost.** Those statements fail for one more commit, or after an interruption until the command is repeated. Bounded-stale queries that use such an index fail from the fence on.
