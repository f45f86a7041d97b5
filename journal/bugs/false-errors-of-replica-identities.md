# Two false errors of replica identities

**Found by** the tester of [a dump's order](dump-lacks-dependencies.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `pg_restore --jobs` got `55006` for an index that is a replica identity, beside an online build on its table | It sends the index and its `REPLICA IDENTITY` as one query, and only a statement that was alone in its transaction could wait | The first statement of an implicit transaction to use data rolls back, waits and runs again. It then holds the catalog lock, so no build starts before the rest |
| `CREATE PROCEDURE` or `CREATE FUNCTION` in SQL got `55000` for an `UPDATE` or `DELETE` of a published table without a replica identity | Validating the body compiles it, and the compiler made that check | Validation skips it, as it does the search for an arbiter. A call still fails |

**Remaining.** `PREPARE` of such a statement gets the `55000` that PostgreSQL gives at `EXECUTE`.

**Tests.** `TestFirstStatementOfAQueryWaitsForAnIndexBuild`, and `publication.sql` in `internal/sql/ddl/testdata/portable`.
