# Open: the dump of a table with a `toast.` parameter does not restore into PostgreSQL

Found by a model testing dumps. It has `WITH ("toast.autovacuum_enabled"='false')`, which PostgreSQL rejects as an unrecognized parameter.

**Cause.** `listStorageOptions` lists the parameter in the table's own `reloptions`, and pg_dump quotes a name with a dot. No fix has been attempted.

**Test.** `dump-quotes-toast-parameter.py`.
