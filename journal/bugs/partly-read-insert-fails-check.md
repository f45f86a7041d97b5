# A partly read insert got a false `23503`

Found by a model testing [the early check of new children](child-mutation-precedes-parent-key-update.md), which introduced it:
`WITH added AS (INSERT INTO c VALUES (1), (2) RETURNING p) UPDATE p SET id = 9 WHERE id = 2 AND EXISTS (TABLE added)`.

**Cause.** All rows of a mutation had one rank. PostgreSQL writes only the rows that are read, and the rest after the main statement.

**Fix.** A mutation that is read under `EXISTS`, `ANY`, `ALL`, `LIMIT` or `RETURNING` gets no early check, unless its child is in another region than the removed parent.

**Remaining.** The rows that PostgreSQL does read first got their early check [later](early-check-misses-new-children.md).
A join that only PostgreSQL interleaves with the insert still counts as a complete read.

**Cost.** One more walk of a statement that has a mutation in `WITH`. Not measured. **Test.** `late_parent_keys.sql`, which also runs on PostgreSQL 15.
