# A sequence repeated values after a recovery of the global group

**Symptom.** Found by a model testing the operator's tools. Recovered regional rows were newer than the surviving global
log. After ten more inserts, 20 rows had 10 distinct serial numbers.

**Cause.** The recovery kept the surviving state of each sequence, although later reservations were lost.

**Fix.** Each sequence advances by 2^26, or by a sixteenth of its remaining range if that is less, in the commit that
skips OIDs and column numbers. The distance fits a `bigint` sequence that fills an `integer` column. A comparison with
the owning column was considered and not built: the surviving regions draw values before the lost rows can be read, and
it would miss sequences without an owner.

A backup can be much newer than the surviving global log, and has the position of each sequence. So a region's recovery
from a backup that precedes the recovery of the global group skips from that position too, if it is ahead. It leaves a
sequence with `CYCLE` alone, and one that was
[set or restarted since](backup-undoes-setval.md).

**What remained** until [the limit on `nextval`](../design/sequences-after-global-recovery.md). Values could still repeat if the lost entries had advanced a sequence further, or held a `setval` or
`RESTART`, and no backup has that. If the values only went to clients, the surviving disks are those of a history without
the calls, so no recovery can know them. If they are in surviving rows, the highest one cannot be told from an explicit
value, such as a sentinel at the end of the range, past which the sequence would be exhausted. Values that are drawn
between the two recoveries can also equal those of the backup; the check of unique keys lists them.

**Cost.** A gap in each sequence, of 3% of the range of a `serial`.

**Tests.** `TestS21SequencesSkipTheValuesOfLostReservations` and `TestS21SequencesSkipTheValuesOfANewerBackup`.
