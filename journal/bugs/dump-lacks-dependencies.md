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

**A second tester** found that a parallel restore still set the mode of a sub-partition's trigger too early: `pg_dump` omits the trigger in between, and the dependencies on it.
A dump now sees a dependency on every ancestor (`TestDumpOrdersAPartitionsTriggerAfterAllAncestors`). [Two false errors](false-errors-of-replica-identities.md) were fixed too.
