# Two local blocks that lock rows in the same order can deadlock

Found by a model testing the lock fixes. Block B reserves hot row X, and stalls on row Y behind a cross-region hold. Block L locks X ahead of B's hold.
The stall ends, B locks Y, and its `COMMIT` waits for L's lock on X. L then locks Y and gets `40P01`. No data is wrong, and the client can retry.

**Cause.** `AcquirePreceding` treats the hold of a stalled transaction as a global one. Unlike a global hold, its prepare waits for the preceding lock (`HoldsEscrow`), which reverses the order on X.
It is probably a regression of [the fix for the collapse of the shop mix](blocks-waited-on-hot-rows.md), which is the worse bug.

**Failed attempt.** No lock precedes a hold whose owner has `hasStalled`. The deadlock disappears in 3 of 3 rounds, but a cross-region wait spreads to the stalled transaction's other rows again.
`TestWaitForAGlobalLockDoesNotSpreadToOtherRows`, `TestWaitersStallOnceTheLockHolderTurnsGlobal` and `TestLockPrecedesALocalHoldAfterItsStall` fail.

Making a block's first lock on a hot row wait also removes this deadlock, but [the shop mix collapses again](blocks-waited-on-hot-rows.md).

**Not tried.** Limiting that rule to the locks of blocks, which still contradicts the last of those tests. Letting B commit under L's lock, which would turn L's `40P01` into `40001`.

**Fix for one group.** B's commit must wait for L anyway. So its next request in the group of X, the stalled one included, now waits for L before it locks anything, and L gets Y first.
`TestMixedCarts -mix-duration 15s`, one run each, had the same figures at 400 checkouts a second. At 900, 7.7% instead of 7.4% of the ordinary local checkouts took over 25 ms.
`TestLockPrecedesALocalHoldAfterItsStall` no longer expects B's statement to return while L is open.

**Fix for several groups.** The leader of another group does not know of L. So after a stall, B follows its next grant with a locking read without keys in each other group of its holds.
That ends the stall there, which used to last until the commit. If it meets a preceding lock, B withdraws the granted request, waits for L, and repeats it.
After three such rounds it waits without announcing a stall.

The script for this bug awaited B's statement before it continued L, which now blocks. With that wait in a thread, it shows `40P01` before the fix, and none in three rounds after it.
`TestCommitOfAStalledHoldWaitsForAPrecedingLock` had the same assumption. Its stall now ends with a timeout, so that it still covers the wait of the commit.

**What remains.** A grant to `NOWAIT` or `SKIP LOCKED` does not end a stall. A leader checks only a transaction's first 32 locks.

**Cost.** One round trip within the region after a wait for a cross-region transaction.

**Tests.** `TestLockThatPrecedesAStalledHoldDoesNotDeadlock`, `TestLockDoesNotPrecedeAHoldAfterItsStallHasEnded`.
