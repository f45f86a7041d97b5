# `DROP IDENTITY` dropped another sequence

Suspected by a model, and confirmed against PostgreSQL 15. A sequence `OWNED BY` an identity column vanished with the identity.

**Cause.** It dropped all sequences of the column, as `DROP COLUMN` does.

**Fix** (870e7af). It drops the one that the default names.

**Other places.** `pg_depend` marked both as the identity's.

**Test.** `sequence_dependencies.sql`.
