# A cursor left its snapshot after a range move

Found by a model checking a record of requests. If a range moved within 3 s of `DECLARE`, the cursor returned later commits.
With [read views](portal-read-views.md), the same `FETCH` never returned.

**Cause.** The new owner lacks the older versions and answers `Uncertain`. The gateway then moved the transaction's snapshot and read again.
A view's snapshot does not move, so it got the same answer forever.

**Fix.** A view's read fails with `40001`, as it does on `TooOld`. An older snapshot delays the move instead.

**Elsewhere.** A streamed query without a view may still move: its earlier reads are checked, and it fails if it has reported its timestamp.

**Cost.** Such a cursor fails even if none of its rows has changed.

**Test.** `TestCursorKeepsItsSnapshotAcrossAMove` (the source of a move now serves the snapshot).
