# Rows of lost schema changes were misread

**Symptom.** Found by a model testing the recovery of regions on real processes. After a recovery of the global group had lost schema changes, a
revived index missed a row, a `cancelled` order read as `paid`, and a new column showed the values of the 33rd lost one.

**Cause.** That recovery checked no rows, the next enum label got the lost one's rank, and 32 skipped column identifiers were an estimate.

**Fix.** It marks all regional tables unrepaired, and checks the regions that have leaders; the others are checked by their own recoveries. The repair
raises the next column identifier above every stored one, and no column can be added before it. New ranks get an offset that is derived from the
recovery's time, and rows with an unknown rank are listed.

**What remains.** The text of a lost label is on no surviving disk. Between the start of the new global log and the commit that marks the tables,
statements are unprotected, so the documentation still forbids schema changes during the command.

**Tests.** `TestS21RowsOfLostSchemaChangesGiveNoWrongAnswer` and `TestS21GlobalRecoveryChecksTheSurvivingRegions`.
