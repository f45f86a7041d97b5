# A recovery from a backup undid a `setval`, and ignored a lost `RESTART`

**Symptom.** Both were found by a model testing 8d6abd19. A `setval` between `region recover global` and a region's recovery from a backup was overwritten with the backup's
position, a regression of that commit. If the lost log had a `RESTART`, the sequence was not advanced at all, and repeated the backup's values.

**Cause.** The recovery could not tell whether the backup's position or the stored one was the later. It took the higher one if their `StateID` was equal.

**Fix.** The recovery of the global group writes the end of the surviving log into each sequence's generation row. `setval` removes that, and `RESTART` starts without such a row.
A backup advances a sequence, matched by OID, only if the timestamp is there and precedes the backup. Older versions ignore the column.

**The same mistake elsewhere.** A backup older than a backward `setval` of the surviving log undid that too. So did one from before a change of the sign of `INCREMENT`. Both are fixed.

**What remained.** If `region recover global` is interrupted after it has restored the quorum and before it has advanced the sequences, its repetition does not know the end of the
surviving log. Every earlier backup then counts, which can undo a backward `setval` from before the loss. The other choice would repeat values.
[A later fix](sequences-during-global-recovery.md) closed this.

**Cost.** One more read of a row that the same transaction reads anyway, outside of `nextval` and `setval`. Not measured.

**Test.** `TestS21BackupAdvancesASequenceOnlyAfterItsLastSurvivingAssignment`.
