# Valid statements failed as mistakes

**Found by** models that tested migrations and monitoring queries.

| Statement | It got | Now |
| --- | --- | --- |
| `CREATE TABLE ... WITH (oids = false)` | `22023` | Accepted and not stored. `oids = true` gets `0A000`, as in PostgreSQL 15 |
| `GRANT pg_read_all_data TO ...`, or another predefined role | `42704` | `0A000` |
| `SELECT wait_event FROM pg_stat_activity`, or another of its absent columns | `42703` | `0A000` |

**Cause.** Nothing listed these names of PostgreSQL.

**What remains.** The absent columns of other system views, and those of a `pg_stat_activity` within a subquery, still get `42703`.

**Test.** `internal/pgwire/absent_feature_test.go`.
