# A dropped sequence broke a `CHECK`

Suspected by a model, and confirmed against PostgreSQL 15. `DROP SEQUENCE` succeeded, and each insert then failed with `42P01`.

**Cause.** Only defaults and views counted as dependents.

**Fix** (870e7af). The drop searches the checks themselves, which also covers stored descriptors. It needs `CASCADE`, which drops the check.

**Other places.** `DROP COLUMN` of a serial column, and `pg_depend`, from which a dump takes its order.

**Test.** `sequence_dependencies.sql`.
