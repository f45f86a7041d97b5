# A block with a rejected guard never committed

Found by a model testing progress. A block asked for more than a busy row had in stock, got `UPDATE 0`, and wrote another row. 80 of 80 attempts failed with `40001`.

**Cause.** The rejection was recorded as an unlocked read of the exact counter, which every other buyer changes. No retry locked it.

**Fix.** A retry takes a hold without a delta, whose guard is the negation of the rejected one. It delays only a restock that would make the guard true. An exclusive lock
would stall the row for half a second for each cross-region checkout. The first attempt is unchanged, so that a sold-out row answers without locks.

**Elsewhere.** An update that locks exclusively had the same shortcut, and skips it from the third try. A `CHECK` that rejects an escrow update is an exact read,
because the error shows the row, so a block that continued from a savepoint starved too. It now locks the row from the third try.

**Tests.** `TestRetryOfARejectedGuardCommitsBesideOtherUpdates`, `TestThirdAttemptLocksTheRowThatItDependsOn`, `TestThirdAttemptLocksTheRowThatViolatesACheck`.

**Cost.** Up to one round trip for each guard, in retries only.
