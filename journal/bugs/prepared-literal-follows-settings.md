# Literals were converted too late

Found by models testing and reviewing SQL. After `SET DateStyle`, a prepared `'01/02/2024'::date` became February 1. `'absent'::regclass` was no error
unless a row was compared with it.

**Cause.** Sessions share plans, so a literal that depends on the session was converted when an execution first needed it. PostgreSQL converts it
when it parses the statement.

**Fix.** A prepared statement keeps its `TimeZone`, `DateStyle` and transaction time, and each execution begins by converting the statement's literals with
those. So `'now'` is fixed too, as in PostgreSQL. A Parse message outside a transaction takes the time of its first execution, or else
`now() = 'now'` would be false in an unnamed statement.

**Left as it is.** Names that contain `pg_`, and those of types and functions, are still resolved when needed, since a catalog query may name an object that only
PostgreSQL has. PostgreSQL reads literals again after a schema change of the statement's tables; here they keep their values.

**Tests.** `ddl/testdata/portable/literals.sql` and `TestParsedStatementKeepsItsLiterals`.

**Cost.** A prepared statement runs at its gateway, not in the rows' region, if its text keeps a date literal that would now be read differently.
