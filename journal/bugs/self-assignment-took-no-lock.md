# `SET n = n` did not lock its row

Found by a model writing the test for [lost locks](commit-after-lost-lock.md). Two blocks ran `UPDATE accounts SET balance = balance` on one row, and neither waited.

**Cause.** The planner subtracted the column from the assigned value, got 0, and made the statement an escrow update. Text columns were not affected.

**Fix.** A bare column is no increment. `n + 0` remains one, as the rules for hot rows say.

**Elsewhere.** No other code decides what an increment is.

**Test.** `TestAssigningACounterToItselfLocksTheRow`.
