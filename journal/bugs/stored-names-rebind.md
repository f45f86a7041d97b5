# Stored text changed its meaning with a table or type

**Symptom.** Found by a model that compared handwritten and random scripts with PostgreSQL 15. No case needs a fault.

| Case | Result |
| --- | --- |
| `DELETE FROM t WHERE id = f.id` in a `BEGIN ATOMIC` body, after `id` was renamed or dropped | It deleted every row |
| A new column with the name of a parameter or an outer column, or under `*` or `NATURAL` | Other rows were deleted, and other values stored. So in a view over a function of that row type |
| `ALTER TYPE` of a column that a body reads; dropping one before those that an `INSERT` fills by position | Other values |
| `RENAME VALUE` of a label that a body names without its type, or that a view or check compares with a function's result | `22P02`, or another result |
| A body that had become invalid | In every database, `2BP01` for each object whose name was a substring of it. `DROP ... CASCADE` of such an object dropped the routine |
| A generated column that names a later column | Its calls were not bound: `42883` for each insert, or the result of a built-in overload |
| A new column `old` or `new` in a table whose trigger compares the whole rows | `42702` for each update |
| A dump with `ON CONFLICT` or a grouped primary key in such a body | The routine was not restored |

**Cause.** Bodies are stored as text, and a schema change only checked that they still compiled. It blamed itself for any error.
`storeExpression` discards the errors of its binding pass, which for a generated column ran before the later columns existed.

**Fix.** The planner reports what each name denotes (`plan.Binding`). A change of columns compiles each unquoted body of its database before and after.
If the bindings differ, it stores the body with parameters as `$n`, qualified columns and expanded stars, and compares again. If they still differ, it is refused.
A view that expands a record of the row type gets that rewrite before the change, since its later column aliases would prevent a comparison.
The first version rewrote only views whose text was unchanged; 4 of 400 random cases then still differed from PostgreSQL. A body that did not compile before blocks nothing. Generation expressions are bound after the last column.
A new trigger's condition stores `old.*`. The validation of a body needs no arbiter index, and `pg_depend` lists the keys that a body may need.

Spelling the names out at `CREATE` was rejected: it would not protect the routines of earlier releases, and would change every printed definition.

**Cost.** Each change of columns compiles the unquoted bodies of its database at least twice. Changes that PostgreSQL refuses for such a body are now refused too.

**Remaining.** A generated column or a trigger that an earlier release stored unbound must be created again. [Some `reg*` literals](stored-object-literals.md) still follow their name.
`ADD COLUMN` is refused, unlike in PostgreSQL, if it would capture a whole-row name or an output name in `GROUP BY`, or extend a `*` over repeated names.

**Tests.** `stored_names.sql` in `internal/sql/routine/testdata` and its `portable` directory; `TestDumpKeepsRoutinesTriggersAndPartitions`.
