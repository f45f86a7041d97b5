# A partition lost its bound with the table that the bound named

**Found by** a model that tested [`regtype` literals of temporary tables](temporary-regtype-literal-refused.md).

**How it showed.** A partition had `FOR VALUES IN ('source')` for a `regtype` or `regclass` key. `DROP TABLE source` got `2BP01`. After `CASCADE`, or the end of a temporary table's session,
writes through the parent got `XX000`, or the partition took the rows of others. 0.4.0 has the bug for `regclass`.

**Cause.** A bound is stored as a check, and was dropped like any check with such a literal.

**Fix.** A bound depends on no object. As in PostgreSQL, it keeps the number.

**What remains.** A partition that has already lost its bound is not repaired.

**Test.** `bound_literals.sql`, checked against PostgreSQL 15.
