# Open: an index predicate from 0.1.0 follows each writer's `DateStyle`

**Found by** a model testing the operator's tools.

**How it showed.** Release 0.1.0 created a unique index `WHERE placed > '01/02/2020'`. After a restore of its backup, a session with `DateStyle = DMY` inserted
a duplicate, and a query through the index missed that row. After an upgrade in place, a partial index missed such a row too.

**Cause.** 0.1.0 stored the literal's text, and had no `DMY`. `upgradeIndex` in `internal/sql/ddl/index_upgrade.go` repairs the entries but keeps that text,
which each session parses with its own settings. The changelog of 0.2.0 says to recreate views, checks and defaults with such literals, but not indexes.

**Fix.** Open. The upgrade could store the literal in ISO form. Recreating the index repairs it.

**Test.** `test/knownissues/testdata/operator/old-index-predicate-follows-datestyle.py`, an expected failure.
