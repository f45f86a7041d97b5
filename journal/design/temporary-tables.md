# Temporary tables, materialized views and MERGE

## Temporary tables

| Option | Verdict |
| --- | --- |
| A catalog and a store for each session | Creation would be local. But every planner, catalog and transaction rule would need a second case, and so would the retry of a transaction. Not built |
| **Ordinary descriptors in a namespace of the session** | Chosen. Rollback, savepoints, retries, indexes, triggers and the system catalogs needed no change |

The cost is that each `CREATE` and `DROP` is a global commit, and that all nodes then plan their statements again. `ON COMMIT DELETE ROWS` therefore
deletes rows instead of truncating, and so stays local.

The danger is a name that resolves to a permanent table where the session means its temporary one. Three paths could have done that:

| Path | Rule |
| --- | --- |
| A forwarded statement, a bounded-stale read or a shared plan | A session with a temporary namespace forwards nothing, reads fresh data, and has its own plans |
| The job of an online schema change, which runs the statement again | It gets the name of the namespace |
| Another node drops the namespace of a session that is only cut off | The session ends with `57P01` at its next statement |

The name of the namespace is random, because a process ID recurs after a restart. No permanent object may depend on a temporary one. PostgreSQL allows that
and drops the dependent object with the session; here a backup, which omits the namespace, would have had to repeat that cascade.

## Materialized views

A separate kind of relation would have needed a new case in each place that handles stored rows. A materialized view is instead a table that also has a query,
and only the statements that must refuse it look at `GetSQLKind`. A forgotten refusal is a smaller fault than a forgotten backup.

A plain `REFRESH` replaces the storage, which is a schema change. `CONCURRENTLY` could have done the same under a weaker lock, but a periodic refresh would then block all
DDL, and conflict with every writing transaction that reads the view. It compares SHA-256 digests of the stored rows instead, and writes the difference.

## MERGE

The plan selects each row's `WHEN` clause before it locks the row, so rows that stay unchanged are not locked. Each action is the existing insertion or modification
without a source. Triggers, foreign keys, partitions and fresh keys therefore needed no code of their own.
