# A rejected guard and a hold on the same row deadlocked

Found by a model auditing the release. An `UPDATE` joined a hot row twice, first with a false guard. Of 3,144 blocks, 241 got `40P01` and 1,331 `40001`.

**Cause.** The rejection was an exact read of the counter. Each commit asked for a shared lock on it, and waited for the others' holds.

**Fix.** A commit with a delta of the row replaces that read by the negation of the guard that is false at its snapshot, as a condition of its hold.
All 4,109 blocks then committed.

**Elsewhere.** Two statements, in either order, had the same deadlock. A rejection without a delta of its row is still an exact read, which cannot deadlock on that
row and which [a retry avoids](rejected-guard-starved.md).

**Cost.** Such a commit reads the row once for each guard.

**Test.** `TestRejectionsBesideHoldsOnTheSameRowDoNotDeadlock`.
