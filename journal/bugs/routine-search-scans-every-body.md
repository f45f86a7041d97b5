# The search for a routine's sequences slowed schema changes, and could stop a node

**Found by** a tester who reviewed [that search](sequence-skip-exceeds-routine-column.md), on real processes. No release had it.

**How it showed.** Each of 500 tables had a trigger with its own function of about 1 KB. These are single runs on a busy machine, with medians of 21 statements.

| Build | Creating the 500 triggers | `CREATE TABLE` | First `nextval` |
| --- | --- | --- | --- |
| Before the search | 3.5 s | 124 ms | 100 ms |
| With it | 25.3 s | 190 ms | 141 ms |
| Fixed | 4.8 s | 121 ms | 100 ms |

Release 0.4.0 also stores a trigger function whose body ends with a lone `"`, under `check_function_bodies = off`. After `finalize`, `CREATE TABLE` and the `DROP TABLE` of that trigger's table failed
with `XX000`, and `nextval` ended the process.

**Cause.** Each schema change scanned every trigger's body up to four times, and each reservation twice. `ParseIdentifier` assumed a closing quote, and panicked without one.

**Fix.** A routine's descriptor caches the names that its body calls. `ParseIdentifier` accepts an unterminated identifier, which also protects the other readers of unchecked bodies.

**What remains.** The search still visits every table. The goroutine of a reservation has no panic boundary.

**Tests.** The three in `internal/sql/schema/routine_sequence_test.go`.
