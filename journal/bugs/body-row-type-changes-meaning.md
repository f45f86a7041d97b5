# An index missed rows after a row type in its function changed

**Found by** a model that tested [the previous fix](quoted-name-denotes-another-function.md).

**How it showed.** An indexed function's body was `SELECT (ROW(x, -x)::shape).a`. After the fields `a` and `b` had swapped their names, the index found 0 rows and a scan found 1. PostgreSQL's index misses them too.

**Cause.** `compareTypes` considered only tables with a column of the changed type. The comparison of names ignored tables, composite types, `%ROWTYPE` and `%TYPE`.

**Fix.** `schema.FindTypeUse` reads the bodies and signatures of all routines that an expression may call. It recognizes the selection of a field, and a copy between equal types.
Any other use counts as one of the whole value. [The manual](../../docs/functions.md#functions-in-indexes) lists the changes that then get `2BP01`.

A table's row type, unlike a standalone type, is not among a transaction's recorded uses. So three races needed rules too:

- A change that requires an empty table conflicts with that table's open transactions, and is never an online change.
- A block that has built an index compares the types and names again if another schema change commits first. The test of concurrent changes found that both had committed.
- An online change of the row type fails at its end if a dependent index has appeared.

**Elsewhere.** The restore of single tables copies index entries, and compared only the routines with the cluster's. It now also compares the types that their quoted bodies name, or restores a missing one.

**Failed attempt.** At first a table's name counted wherever an enum's does. So the alias in `unnest(x) AS tags)` prevented `ADD COLUMN` on a table `tags`. It now counts only in a cast, a declaration, a column definition or a typed literal.

**Review.** A tester tried seven changes against each of about 80 indexed bodies, on a table and on a composite type. These gaps changed results, and are closed:
dropping or replacing a type that only a dynamic statement names; a `CAST` that is split over literals; a typed literal within a literal, or with an escape; and a parameter's default.
`count(DISTINCT item)` and `trim(BOTH email)` were taken for column definitions, and prevented `ADD COLUMN` on tables of those names. A table with the name of a built-in type that a body declares still cannot change.

**Rejected, by reasoning.**

- Refusing every change of a type that a body mentions. One `users.email%TYPE` would prevent `ADD COLUMN` on `users`.
- Compiling the bodies. Records, dynamic statements and PL/pgSQL's own conversions would each need a rule, and a missing one would give a wrong answer instead of a refusal.

**Cost.** Some harmless changes are refused: widening a field whose `%TYPE` is taken, or adding a field to a type that a body holds in an array, passes by name, or gets from a function in `FROM`.
A change of fields searches all bodies for the type's name; not timed.

**What remains.** [Names that are built at run time](../../test/knownissues/function_type_test.go), the search paths of sessions, and the columns of tables that a body reads. A function whose result depends on those is not immutable.

**Tests.** `internal/sql/ddl/testdata/body_row_types.sql`, `TestRedefinitionConflictsWithConcurrentResults`, `TestOnlineChangeOfRowTypeFailsIfAnIndexHasComeToUseIt`, `TestTableIsNotRestoredWithIndexEntriesOfAnotherRowType`.
