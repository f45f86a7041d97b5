# A `FOR UPDATE` block got `40001` for an uncommitted local reservation

Found by a model testing the lock fixes. One block reserved a hot row and then stalled on another row. A second block locked the hot row ahead of that hold. Once the stall had ended, its commit failed.

**Cause.** A preceding lock ignored only holds that counted as cross-region at the moment, and the end of a stall makes a hold local again.

**Fix.** The owner of a preceding lock ignores every hold on that row that has not taken effect. No hold is granted under the lock, so these are the ones that it preceded.
A local one cannot commit first, since its prepare waits for the lock (`TestS16PrecededHoldCoversNoLocalPrepare`). The same order already arose when the stall ended just after the lock's prepare.

**Elsewhere.** A shared lock keeps no precedence. Its prepare takes it again, and waits for a hold that has turned local.

**Cost.** Not measured.

**Test.** `TestLockPrecedesALocalHoldAfterItsStall`.
