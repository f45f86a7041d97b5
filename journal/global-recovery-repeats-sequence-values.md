# A sequence repeated values after a recovery of the global group

**Symptom.** Found by a model testing the operator's tools. Recovered regional rows were newer than the surviving global
log. After ten more inserts, 20 rows had 10 distinct serial numbers.

**Cause.** The recovery kept the surviving state of each sequence, although later reservations were lost.

**Fix.** Each sequence advances by 2^26, or by a sixteenth of its remaining range if that is less, in the commit that
skips OIDs and column numbers. The distance fits a `bigint` sequence that fills an `integer` column. A comparison with
the owning column was considered and not built: the surviving regions draw values before the lost rows can be read, and
it would miss sequences without an owner.

Values can still repeat if the lost entries had advanced a sequence further, or held a `setval` or `RESTART`. The
surviving log does not say how far they went.

**Cost.** A gap in each sequence, of 3% of the range of a `serial`.

**Test.** `TestS21SequencesSkipTheValuesOfLostReservations`.
