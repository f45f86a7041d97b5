# A bounded-stale cursor read past its timestamp

Found by a model testing clients. A `FETCH` later than the bound returned commits above the reported timestamp.

**Cause.** Each fetch began a statement with the cursor's bound, which moved an older snapshot to the present.

**Fix.** A resumed portal accepts a snapshot of any age.

**Test.** `TestCursorKeepsItsSnapshot`.
