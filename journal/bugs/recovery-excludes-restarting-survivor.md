# A global recovery excluded a survivor that was restarting

**Symptom.** Found by a model in seed 108 of `TestPermanentLoss`. A survivor restarted 13 s into the command. The recovery excluded it, so it could return only with an
empty disk, although it had the only copy of a lost region's tables.

**Cause.** The command surveys the nodes repeatedly while it waits for an election, and used only the last survey.

**Fix.** It fails if a node that answered one survey is missing from the last. So does the recovery of a region, which could have chosen an older copy.

**Test.** `TestS21RecoveryExcludesNoNodeThatHasAnsweredIt`.
