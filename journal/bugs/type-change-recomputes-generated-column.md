# `ALTER TYPE` recomputed a generated column

Found by a model comparing random schema changes with PostgreSQL 15. A generated `numeric(10,2)` column held 11.89. After a change to `numeric(14,4)` it held 11.8881, where PostgreSQL has 11.8900.
If a foreign key referenced the column, the change failed with `23503` instead.

**Cause.** The rewrite converted the stored value, and then evaluated the generation expression again under the new type. PostgreSQL 15 only converts.

**Fix.** A rewrite computes only new generated columns and the region column, which lookups derive from its expression.

**Elsewhere.** A stored value can now differ from the result of its expression, so every other evaluation mattered:

- `UPDATE` and referential actions computed all generated columns. They now compute those that read an assigned column, as PostgreSQL does.
- `ON CONFLICT DO UPDATE` computes all of them in PostgreSQL 15 too. It now compiles the actions of the foreign keys that reference them.
- The integrity check and the error path of escrow test constraints on the stored values.
- A backup copies stored values. A dump omits them, as in PostgreSQL.

**Cost.** While nodes of an earlier release run, their updates still recompute the column. **Test.** `generated_conversion.sql`, recorded from PostgreSQL 15.
