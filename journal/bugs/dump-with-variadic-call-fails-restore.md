# A PostgreSQL dump that calls `jsonb_extract_path_text` did not restore

Found by a model testing dumps. regionsql accepted a view or index that calls `json[b]_extract_path[_text]`, but refused PostgreSQL's dump of it with `0A000`.

**Cause.** PostgreSQL prints the path as `VARIADIC ARRAY[...]`, and the planner refused every `VARIADIC` argument.

**Fix.** For these four functions, `listArguments` expands the array constructor. Any other `VARIADIC` argument remains unsupported.
PostgreSQL adds the keyword to no call of a function that takes `VARIADIC "any"`, such as `concat`.

**Test.** `TestScripts/postgres/variadic_path`, recorded from PostgreSQL 15.
