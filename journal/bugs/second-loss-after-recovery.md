# A second loss just after a recovery lost old rows

**Symptom.** Found by a model testing the recovery of regions on real processes. A region that was lost again just after its recovery lost 3,392 rows
that the first copy had.

**Cause.** The old read replicas were deleted once the new groups' voters had the rows, before the new read replicas did.

**Fix.** The recovery waits for those first. After 30 s and twice the time of the transfer it continues with a warning, since the region would
otherwise stay unavailable for the sake of one replica.

**Test.** `TestS20RowsSurviveASecondLossJustAfterTheRecovery`.

**A region that enforces no loss,** such as the primary of two, still continued with that warning. A model stopped the export for over 30 s in virtual time, while the other region's nodes answered,
and the second loss took all 100 rows. Such a recovery now fails and keeps the old copies, unless the new witnesses, or the new standbys and read replicas, are all down.
So a stalled export keeps the region unavailable until it resumes, or until the operator stops those nodes. `TestS20OldCopiesOutlastAStalledExportOfARegionThatEnforcesNoLoss`.
