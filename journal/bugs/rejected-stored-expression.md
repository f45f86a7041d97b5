# A stored expression that a later release rejects made its table unreadable

**Symptom.** Found by a model testing upgrades. An index on `strpos(bytea, bytea)` from 0.2.0 made every statement on its table fail with `42883`, even `SELECT *` and `pg_dump`.

**Cause.** Expressions are stored as text. The planner binds those of all indexes, writers bind all of the table's, and `ALTER TABLE` validated all again. Any error failed the statement.
With two such checks, neither could be dropped alone.

**Search.** `pg_proc` of two earlier releases was compared with today's, and each one-argument call and each cast over 22 types was prepared on all of them. The differences are `strpos` of `bytea` and
`pg_size_pretty` of a `smallint`, an `integer` or a literal. Literals that are now out of range are a third kind. Operators and calls with more arguments were not probed.

**Fix.** Those two calls resolve in stored text, views included, as they did. Any other stored expression that is rejected compiles to one that fails when it is evaluated. The index upgrade marks such an index incomplete,
so reads and `DELETE` work. A write that needs the expression still fails, since ignoring it would break a constraint. `ALTER TABLE` validates an old expression only if the type or collation of one of its columns changes.

**Cost.** Not measured: one copy of the environment for each stored expression that is compiled.

**What remains.** `pg_dump` prints the stored text, which a restore rejects as new input. A view with any other rejected expression fails until it is replaced, and blocks `DROP COLUMN` in its tables.

**Tests.** `TestStoredCallsOfRetiredFunctionsKeepWorking`, `TestInvalidStoredExpressionsFailOnlyTheirEvaluation`.
