# A global recovery advanced a sequence past the range of its column

**Found by** a model testing the operator's tools.

**How it showed.** A `smallint` key with one row took its default from a `bigint` sequence, the type that `CREATE SEQUENCE` gives. After `region recover global`,
every insert failed with `22003`, although no reservation was lost. So did an `integer` column with the default `nextval('s'::text)`. With `lpad(nextval('s')::text, 6, '0')`, each row got the same text.

**Cause.** Only the sequence's own range bounded the distance, and a name in a text is no dependency.

**Failed attempt.** 2f351bde limited the skip to half of the column's remaining range, about 16,000 for a `smallint`. A model testing that lost 20,000 values, and the sequence then
repeated 10 of 10. A repeated value is worse than an error that `setval` repairs, so it was undone.

**Fix.** [The limit of reservations](../design/sequences-after-global-recovery.md#the-limit), which came later, makes a short skip safe. The skip is now at most a sixteenth of what remains of the column's range,
or of the width of `lpad`. A name in a text counts for each sequence of that name. Both wait for cluster version 6, since a node of 0.4.0 reserves more.

**Cost.** While a region is unreachable, the sequence of a `smallint` column gives 2,047 values, as a `smallserial` does, and one that is padded to six digits 62,499.

**Functions and triggers** were [added later](sequence-skip-exceeds-routine-column.md).

**Tests.** `TestS21RecoveryKeepsASequenceWithinTheValuesThatItsColumnHolds`, and the cases `in_smallint` and `as_text` of `TestS21NextvalReturnsOnlyValuesThatTheRecoveryOfACutOffRegionSkips`.
