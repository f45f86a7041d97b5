# A recovery did not fill an added column

**Symptom.** Found by a model testing the recovery of regions.
A copy lacked `ADD COLUMN` with a volatile default. The column was NULL afterwards, and a
table whose primary key it had become lost all rows.

**Cause.** That backfill writes into the existing primary index, so it had no record.

**Fix.** It has one, under its storage and its first column. The recovery applies it to the rows of each older copy or backup, before any later rewrite.
A copy that has only a part of a move between groups is complete through no timestamp, so the end of its log decides.

**Cost.** One global row for each such statement on a live table.

**Tests.** `TestS20FilledRowsReplaceThoseOfAnOlderPartOfAMove`, `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks` and `TestS20RecoveryFillsAColumnThatTheBackupLacks`.
