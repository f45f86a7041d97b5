# A global recovery advanced a sequence past the range of its column

**Found by** a model testing the operator's tools.

**How it showed.** A `smallint` key with one row took its default from a `bigint` sequence, the type that `CREATE SEQUENCE` gives. After `region recover global`,
every insert failed with `22003`, although no reservation was lost. So did a `serial` column that had been altered to `smallint`. The command printed nothing about it.
A `smallserial` or a `smallint` identity column is not affected: it skips 2,047 values.

**Cause.** `skipValuesAfter` in `internal/sql/table/sequence.go` bounded the distance of 2^26 by the sequence's range, and ignored the type of the column.

**Fix.** If every default that names a sequence is a plain `nextval` for a `smallint` or `integer` column, the skip takes at most half of what
remains of the widest of those types. Defaults count rather than `OWNED BY`, because a sequence needs no owner, and may also fill a wider column.
A sequence that has already left that range skips as before.

**Elsewhere.** The skip from a backup's position has the same bound.

**Cost.** Such a sequence skips fewer values: about 16,000 for a `smallint`, and fewer than before for an `integer` only above 2^31 - 2^27. Values can
repeat if the lost reservations went further. A trigger or a client that calls `nextval` for a narrow column is not recognized.

**Test.** `TestS21SequenceSkipStaysInTheRangeOfItsColumns`.
