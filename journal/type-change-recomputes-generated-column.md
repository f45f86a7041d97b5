# Open: `ALTER TYPE` recomputes a generated column

Found by a model comparing random schema changes with PostgreSQL 15. A generated `numeric(10,2)` column held 11.89. After a change to `numeric(14,4)` it held 11.8881, where PostgreSQL has 11.8900.
If a foreign key references the column, the change fails with `23503` instead.

**Cause.** The rewrite converts the stored value, and then evaluates the generation expression again under the new type. PostgreSQL 15 only converts. No fix has been attempted.

**Test.** `type-change-recomputes-generated-column.py`.
