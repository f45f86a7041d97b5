# A stored `regtype` or `regproc` literal follows its name

**Symptom.** Found by a model that compared scripts with PostgreSQL 15. A view or default with `'mood'::regtype` returns the new type `mood` after the old one was renamed
and another created. PostgreSQL keeps the first. So it is with `regproc`; `regprocedure`, `regnamespace` and `regrole` take the same path, but were not run.

**Cause.** `freezeLiterals` binds only `regclass` and `regconfig` literals to OIDs.

**Not fixed, and not attempted.** An OID in stored text also needs its name in dumps, a row in `pg_depend`, a check in `DROP`, and a translation in the restore of one database or table, for each of these types.

**Test.** `TestStoredTypeLiteralStillFollowsItsName` is an expected failure.
