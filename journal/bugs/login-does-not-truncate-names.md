# Open: A login does not truncate a name of over 63 bytes

**Found by** a model testing the open leads of earlier testers.

**How it showed.** `CREATE DATABASE` and `CREATE ROLE` truncate a name of 64 bytes. A login with the same name is told that the database or role does not exist.
PostgreSQL 15 truncates both startup parameters too.

**Cause.** `OpenSession` in `internal/sql/login.go` looks up `user` and `database` as the client sent them.

**Fix.** None yet. A login with the first 63 bytes works.

**Test.** `test/knownissues/testdata/clients/login-does-not-truncate-names.py`, an expected failure.
