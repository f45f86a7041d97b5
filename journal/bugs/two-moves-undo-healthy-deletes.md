# After two moves of a table, a recovery brought deleted rows back

**Found by** a model testing the open leads of earlier testers.

**How it showed.** A table moved from us-east to us-west, had rows deleted and a key updated there, and moved on to eu-west, which was lost
within a minute. The recovered table had ids 1 to 6 and 11, while us-west still had the correct 2, 3 and 11.

**Cause.** The recovery imported the source of every rewrite that the copy lacked. A later source replaced rows with equal keys, but removed none.

**Fix.** A row from an earlier source is dropped on its way through a later rewrite, if that rewrite's source is complete at the row's key. That holds if
a group with a quorum serves the key, or if its copy has the previous rewrite. The later source must still be listed as garbage.

**Rejected.** Skipping the earlier source entirely loses rows if the later one lies partly in a lagging copy, or has been collected. Testing the later
source for emptiness cannot tell a collected index from a table whose rows were all deleted.

**Remainder.** If the later source has been collected, a lagging copy's earlier rows are used as before. The plan then prints that copy's timestamp.

**Cost.** One scan of the garbage rows for each repeated rewrite; not measured.

**Test.** `TestS20RecoveryAfterTwoMovesKeepsTheDeletesBetweenThem`.
