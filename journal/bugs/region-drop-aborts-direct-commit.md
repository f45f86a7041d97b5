# Dropping a region aborted a direct commit

**Symptom.** Found by a model testing the operator's tools. An acknowledged direct commit moved a row to a region that then crashed. After the source
region was dropped, the row was in neither.

**Cause.** The drop retired the only groups that knew the outcome, and the returning participant took their silence for an abort.

**Fix.** The drop waits until each of its groups has a leader without pending attempts, whose commits lie below the watermarks of all other
participants. The other two callers of `retireGroup`, for empty and for recovered groups, already wait for their participants.

**Cost.** A drop waits for such a participant, and for the leaders of the dropped region.

**Test.** `TestS14DropOfARegionWaitsUntilItsOutcomesAreLoggedElsewhere`.
