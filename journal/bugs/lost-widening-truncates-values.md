# Rows of a lost widening exceeded their column, and were not listed

**Found by** a model testing the operator's tools.

**How it showed.** The lost part of the global log had changed a column from `integer` to `bigint`. The region was then recovered from a backup of that period.
The `integer` column held 5000000000, which a client with binary results read as 705032704. The command printed `Rows that violate a constraint: 0`.
A `varchar(3)` held six characters and a `numeric(4,2)` held 12345.67 in the same way.

**Cause.** A widening changes only the descriptor, so the backup's rows fit the old storage. `FindInvalidRows` in `internal/sql/dml/integrity.go` checked
enum labels and constraints, but not the range or the modifier of a type.

**Fix.** The check lists each value outside the range, length or precision of its column, as it lists a violated `CHECK` or a lost enum label.
Repeating the `ALTER TABLE` repairs the table.

**Elsewhere.** The same check covers rows from a copy, and those of surviving regions.

`AppendBinary` also raises `22003` for an `integer` or `smallint` outside its range, where it used to truncate. It encodes binary results, binary `COPY`,
stored arrays and the rows of a forwarded statement, so text clients in another region had the truncated value too.

**What remains.** A query that returns a listed value may fail until the operator has corrected it; a cast to `text` reads it. Widening the column
automatically was not attempted: views, foreign keys and later DDL may rely on the surviving type, and a copy has no descriptor.

**Cost.** One more comparison for each value in that check, and for each integer in binary format.

**Test.** `TestS21RecoveryListsTheValuesOfALostWidening`, `TestS21ValueOfALostWideningIsNotTruncated`.
