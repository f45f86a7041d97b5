# A login did not truncate a name of over 63 bytes

**Found by** a model testing the open leads of earlier testers.

**How it showed.** `CREATE DATABASE` and `CREATE ROLE` truncate a name of 64 bytes. A login with the same name is told that the database or role does not exist.
PostgreSQL 15 truncates both startup parameters too.

**Cause.** `OpenSession` in `internal/sql/login.go` looks up `user` and `database` as the client sent them.

**Fix.** The handshake truncates both, as the SQL scanner does.

**Test.** `TestLoginTruncatesLongNames`.
