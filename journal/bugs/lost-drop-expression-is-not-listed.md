# A recovery does not list the rows of a lost `DROP EXPRESSION`

**Found by** a model testing the open leads of earlier testers.

**How it showed.** The lost part of the global log had made a generated column an ordinary one, and a row then stored 15 where the expression gives 20. After `region recover global` and
the region's recovery from a backup of that period, the column is generated again and still holds 15. The command prints `Rows that violate a constraint: 0`.
The next `UPDATE` that assigns an input replaces the value with 20.

**Cause.** `FindInvalidRows` in `internal/sql/dml/integrity.go` evaluates the generated columns on a clone of the row, and does not compare the results with the stored values.

**Fix.** `findWrongGeneratedValues` lists the rows whose stored value differs from the expression.

**Test.** `TestS21RecoveryListsTheRowsOfALostDropExpression`.
