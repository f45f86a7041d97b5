# A hot row refused every retry

Found by a model testing progress. Three remote blocks locked a row that four local buyers kept hot. One of them got `53400` at each of 83 to 168 attempts.
`TestRetriedTransactionsDoNotStarve` failed in 7 of 40 seeds, one client after 355,839 refusals.

**Cause.** Past its budget a group admitted no such lock until the count had decayed, and then the first one that came. A refusal left no history, so a retry had no advantage.

**Fix.** A refusal counts as a failed attempt, and the second one reserves a [turn](../design/lock-turns.md). Seeds 1 to 60 of that test pass.

**Elsewhere.** With turns for `53400` alone, seed 20 still starved, with `40001`. The budget had refused only the retry's optional lock on a row that it read, so it
read without one, and failed when the row changed. Such a failure now counts as a refusal too.

**The row's only writer.** It was refused for 2 s after the budget was exceeded, because its earlier holds counted as others'. Requests that a false guard rejected counted as holds too,
and a session's wait for its own previous transaction counted against the budget. Now only a granted hold of another session closes a row. A hot row is thus open until its next hold.

**What remains.** A retry on another connection is not recognized, and starts again. Beyond 30 retrying clients in a group, the others compete for each free turn.

**Cost.** An application that retries `53400` stops a hot row of the group for about 0.5 s of every 2 s. A second refusal takes up to 1 s longer.

**Tests.** `TestRefusedBlocksTakeTurnsOnAHotRow`, `TestTurnsOfAGroupAreSpacedAndBounded`, `TestEarlierOwnHoldsAndRejectedUpdatesDoNotCloseARow`.
