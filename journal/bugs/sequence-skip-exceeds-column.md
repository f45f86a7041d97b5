# Open: a global recovery advances a sequence past the range of its column

**Found by** a model testing the operator's tools.

**How it showed.** A `smallint` key with one row took its default from a `bigint` sequence, the type that `CREATE SEQUENCE` gives. After `region recover global`,
every insert failed with `22003`, although no reservation was lost. So did a `serial` column that had been altered to `smallint`. The command printed nothing about it.
A `smallserial` or a `smallint` identity column is not affected: it skips 2,047 values.

**Cause.** `skipValuesAfter` in `internal/sql/table/sequence.go` bounds the distance of 2^26 by the sequence's range, and ignores the type of the column.

**Failed attempt.** 2f351bde limited the skip to half of the column's remaining range, about 16,000 for a `smallint`. A model testing that lost 20,000 values, and the sequence then
repeated 10 of 10. A repeated value is worse than an error that `setval` repairs, so it was undone.

**Test.** `test/knownissues/testdata/operator/sequence-skip-exceeds-column.py`, an expected failure.
