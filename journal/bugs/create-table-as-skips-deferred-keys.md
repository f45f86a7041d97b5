# `CREATE TABLE AS` committed orphans

Found by a model testing schemas. `CREATE TABLE archived AS WITH d AS (DELETE ...) ...` committed although a deferred foreign key was violated. A serial insert there failed with `XX000`.

**Cause.** DDL runs on a copy of the session's `exec.Context`, so the commit never saw the deferred keys, and the copy never saw the draws.

**Fix.** The query runs on the session's own context. No other DDL runs mutations, and validations never defer.

**Test.** `internal/sql/dml/testdata/portable/deferred.sql`.
