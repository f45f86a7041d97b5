# A dump had objects before those that they need

**Found by** a tester that restored a schema whose names sort against its dependencies, from regionsql and from PostgreSQL.

| Schema | Result of the load |
| --- | --- |
| A partition's trigger has its own mode, and the partition sorts before its parent, or the restore is parallel | One error. A disabled trigger then fired, and discarded inserts |
| A domain's default or check names a sequence | The domain and its tables were missing |
| A parameter default names a sequence or a row type, or an unquoted body names a row type | The routine was missing |
| A partition key names a row type that sorts later, or calls such a routine | The table was missing |

**Cause.** `pg_dump` orders by kind and name unless `pg_depend` says otherwise, and that lacked these rows.

**Fix.** It has them. The schema then loads serially, in parallel and with `--clean`, and dumps the same text again.

**Tests.** `dump_order.sql` and `sequence_dependencies.sql` in `internal/sql/ddl/testdata/portable`, whose output is PostgreSQL's.

**Open.** `pg_restore --jobs` sends an index and its `REPLICA IDENTITY` as one query, which [gets `55006`](../../test/knownissues/parallel_restore_test.go) beside an online build on that table.
Only a statement that is alone in its transaction can wait for one. No fix was tried.
Also, `CREATE PROCEDURE` with an unquoted `UPDATE` of a published table without a replica identity fails at once. PostgreSQL accepts it.
