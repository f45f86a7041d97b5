# A second loss just after a recovery lost old rows

**Symptom.** Found by a model testing the recovery of regions on real processes. A region that was lost again just after its recovery lost 3,392 rows
that the first copy had.

**Cause.** The old read replicas were deleted once the new groups' voters had the rows, before the new read replicas did.

**Fix.** The recovery waits for those first. After 30 s and twice the time of the transfer it continues with a warning, since the region would
otherwise stay unavailable for the sake of one replica.

**Test.** `TestS20RowsSurviveASecondLossJustAfterTheRecovery`.
