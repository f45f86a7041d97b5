# `EXECUTE` bypassed admission control

Found by a model reading the code. An overloaded node neither queued nor refused the transactions of clients that use SQL's `EXECUTE`.

**Cause.** It is a utility statement, and those are exempt.

**Fix.** It is admitted as the statement that it names.

**Elsewhere.** `COPY`, `DECLARE` and DDL stay exempt: admission applies to a transaction's first query or DML statement.

**Test.** `TestExecuteWaitsForAdmission`.
