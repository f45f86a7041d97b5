# After two moves and two lost regions, a recovery drops rows that a healthy region has

**Found by** a model testing the [fix for two moves](two-moves-undo-healthy-deletes.md).

**How it showed.** A table with `read_replicas = 0` moved from us-east to us-west and on to eu-west. Both were lost within a minute. With us-west recovered first,
the table had 0 of its 30 rows, although us-east still stored them and the plan said that it keeps those. In the opposite order it had all 30.

**Cause.** `ListCompleteSpans` took every group with a quorum as complete. That is false for one that a recovery has rebuilt without the intermediate index.
`applyRewrites` then dropped the rows of the first source as deleted. For the same reason the line `may lack rows that an ALTER TABLE moved` was not printed.

**Fix.** The commit that retires a fenced group records in its fence through which timestamp its copy was complete. A later source replaces no earlier rows
if a group of its partition was rebuilt since the rewrite that read it, from a copy that lacks the previous rewrite. If the copy lacks only the later rewrite,
it still replaces them. In both cases the recovery prints that the table may lack rows or have deleted ones.

**Rejected.** Distrusting every rebuilt group brought 20 deleted rows back, although the group had been rebuilt from a complete read replica.

**Remainder.** The decision covers a whole partition. If only some of its groups had no such copy, or an older version rebuilt them, rows that were deleted
between the moves return in all of it, with that warning.

**Cost.** A regional fence now uses its field `Time`; the encoding is unchanged. A recovery writes one more row for each group, and reads one locally for each
retired group of a source's partition; not measured.

**Test.** `TestS20RecoveryAfterTwoMovesKeepsTheRowsThatARebuiltSourceLacks`. Deletes stay in effect in
`TestS20RecoveryKeepsTheDeletesInASourceThatWasRebuiltBeforeItsMove` and `TestS20RecoveryKeepsTheDeletesInASourceThatWasRebuiltFromACompleteCopy`.
