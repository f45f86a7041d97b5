# Mutual cascades bypassed `RESTRICT`

Found by a model testing the [fix for key order](checks-depend-on-scan-order.md). Each of two parents cascaded to the child that restricted the other.
`DELETE FROM parents` removed all four rows, which PostgreSQL refuses in every physical order.

**Cause.** Each check passed if some order of the scan favoured it, although two checks could need opposite orders.

**Fix.** `dml/scan_order.go` sorts the scanned rows topologically: a row follows any one row that removes each child that restricts it. A check that this
order does not satisfy stays at its position, and fails. Rows that cascades delete are ordered by the scanned rows from which they descend.

**Elsewhere.** `NO ACTION` had the same defect. So had a large `DELETE`, whose early cascades removed children before the parents that they restrict were read.
Those now run only if the rows deleted so far pass `RESTRICT` by themselves.

**Tests.** `dml/testdata/portable/action_order.sql`, recorded from PostgreSQL 15, and `TestEarlyCascadesObeyRestrict`.

**Cost.** A large `DELETE` searches restricted children again, and keeps its keys in the memory budget while a row waits for the cascade of a later one.
