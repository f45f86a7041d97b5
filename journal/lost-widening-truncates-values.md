# Open: rows of a lost widening exceed their column, and are not listed

**Found by** a model testing the operator's tools.

**How it showed.** The lost part of the global log had changed a column from `integer` to `bigint`. The region was then recovered from a backup of that period.
The `integer` column held 5000000000, which a client with binary results read as 705032704. The command printed `Rows that violate a constraint: 0`.
A `varchar(3)` held six characters and a `numeric(4,2)` held 12345.67 in the same way.

**Cause.** A widening changes only the descriptor, so the backup's rows fit the old storage. `FindInvalidRows` in `internal/sql/dml/integrity.go` checks
enum labels and constraints, but not the range or the modifier of a type.

**Fix.** Open. The check could list each value that an assignment to its column would refuse. Repeating the `ALTER TABLE` repairs the table.

**Test.** `test/knownissues/testdata/operator/lost-widening-truncates-values.py`, an expected failure.
