# The dump of a table with a `toast.` parameter did not restore into PostgreSQL

Found by a model testing dumps. It had `WITH ("toast.autovacuum_enabled"='false')`, which PostgreSQL rejects as an unrecognized parameter.

**Cause.** `listStorageOptions` listed the parameter in the table's own `reloptions`, and pg_dump quotes a name with a dot. No other accepted parameter has a namespace.

**Fix.** pg_dump sees these parameters only with `regionsql.dump_locality = on`.

**Test.** `TestDumpOmitsToastParameters`.

**Cost.** The parameters, which have no effect in regionsql, must be set again in PostgreSQL.
