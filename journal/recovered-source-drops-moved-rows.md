# After two moves and two lost regions, a recovery drops rows that a healthy region has

**Found by** a model testing the [fix for two moves](two-moves-undo-healthy-deletes.md).

**How it showed.** A table with `read_replicas = 0` moved from us-east to us-west and on to eu-west. Both were lost within a minute. With us-west recovered first,
the table had 0 of its 30 rows, although us-east still stored them and the plan said that it keeps those. In the opposite order it had all 30.

**Cause.** `ListCompleteSpans` took every group with a quorum as complete. That is false for one that a recovery has rebuilt without the intermediate index.
`applyRewrites` then dropped the rows of the first source as deleted. For the same reason the line `may lack rows that an ALTER TABLE moved` was not printed.

**Fix.** A later source replaces no earlier rows if a recovery has rebuilt a group of its partition since the rewrite that read it. The write timestamp
of the fenced group's retirement tells when. The recovery then prints that the table may lack rows or have deleted ones.

**Remainder.** Nothing records through which timestamp a rebuilt group is complete. So one that was rebuilt from a complete copy is distrusted too, and rows
that were deleted between the moves return. `test/knownissues/testdata/regions/recovered-source-undoes-deletes.py` shows that, as an expected failure.

**Cost.** That remainder, and one local read for each group that a recovery has retired in the source's partition; not measured.

**Test.** `TestS20RecoveryAfterTwoMovesKeepsTheRowsThatARebuiltSourceLacks`. `TestS20RecoveryKeepsTheDeletesInASourceThatWasRebuiltBeforeItsMove` checks
that an earlier recovery has no such effect.
