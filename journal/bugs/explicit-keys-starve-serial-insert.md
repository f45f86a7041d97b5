# Inserts of explicit keys starved the first serial insert after `setval`

Found by a model fixing [a false refusal](false-refusal-after-retries.md). In a healthy cluster of three regions, five sessions inserted explicit keys into a regional-by-row table
without a pause. The first serial insert after a `setval` got `58R01`, or was still running when its `statement_timeout` of 12 s ended it. Without those sessions it takes about 1 s.

**Cause.** The insert starts a run in a separate transaction, which scans the highest keys of every region without locks and was retried after each conflict.

**Fix.** After one conflict the run starts with an incomplete record (S23), whose transaction reads no region. Explicit keys write their markers from then on, so a second
transaction can complete the record from a scan that it does not validate. A block that starts the run by itself writes the incomplete record in its third attempt, and the next draw completes it.

**Rejected, from reading.** Locking the scanned spans: an explicit key is locked in every region for half a second, so the scan would deadlock with those inserts across regions.
A floor above all keys needs no scan, but every draw of the run would then check every region. Always starting in two steps adds a global commit to the common case.

**Cost.** After a conflict the record changes twice, and each change fails the open blocks that have inserted into the table. Between the changes all explicit keys write markers, also those below the final floor.

**Tests.** `TestExplicitKeysDoNotStarveTheFirstDraw`, `TestS23IncompleteRecordMissesNoKey`.
