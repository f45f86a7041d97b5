# Unmodified applications, MERGE and materialized views

Other work kept the machine's load average between 50 and 230, so the durations of the applications say nothing about speed. Each result is from one run.
On five regions there was one node in each, and the applications used that of the primary region, with default localities.

## Shops

Eight concurrent shoppers bought different products, from a cold start. Afterwards the stock matched the orders, and keyword searches found the expected products.

| Application | One node | Five regions |
| --- | --- | --- |
| Vendure 3.9.1 with its search and job queue plugins, `test/vendure` | 0 of 200 checkouts failed, and none of the next 400 | The same |
| Medusa 2.25.11 with its default search provider, `test/medusa` | 0 of 40 failed | 0 of 24 failed |

Medusa's migration catches the error of `CREATE TEXT SEARCH CONFIGURATION`. So it had seemed to install, while its search index stayed empty.

## Applications that had not been tried

| Application | Task | What it met |
| --- | --- | --- |
| Strapi 5.61 | Two schema versions; concurrent creation, publication and filters of related documents | `40001` in its first migration while other databases migrated. It continues after a failed `ALTER INDEX`, which made it depend on every database |
| Miniflux 2.3.6 | Its migrations; a feed, text search and read marks | The type `inet` |
| Unleash 8.2 | Its migrations; flags, strategies, metrics and reports, in 31 requests | A temporary table with `ON COMMIT`, `inet`, `ctid`, a BRIN index and `pg_column_size` |

All of these are fixed, and the three did their tasks on one node and on five regions. There Unleash's 397 migrations took 8 minutes, and Miniflux's over 2,
while they shared the catalog lock. drizzle-kit pushed two versions of a schema twice each, and found no change the second time.

The first `ctid` gave a wrong result on a partitioned table: the planner pushed the condition into the partitions, below the operator that computes the key.
Only the run of the script on a cluster chose such a plan.

## Statements

One node and PostgreSQL 15 on six reserved cores, alternately, three times each. The disk was shared, and slowed the third round. Times are in ms.

| Statement | regionsql | PostgreSQL |
| --- | --- | --- |
| `MERGE` of 200,000 rows, half of them new | 982, 973, 905 | 917, 638, 933 |
| The same, when no row changes | 397, 410, 429 | 335, 268, 282 |
| `MERGE` of one row, by pgbench | 3.1, 2.8, 7.6 | 0.4, 0.3, 0.7 |
| `CREATE MATERIALIZED VIEW` of 300,000 rows | 929, 743, 1,384 | 206, 238, 311 |
| `REFRESH`, with a unique index | 1,105, 1,146, 3,186 | 285, 300, 347 |
| `REFRESH CONCURRENTLY` after 1% changed | 1,058, 1,110, 1,497 | 2,043, 1,846, 1,629 |
| `CREATE TEMP TABLE` | 137, 130, 133 | 3, 2, 3 |
| 100,000 rows into a table with `ON COMMIT DELETE ROWS` | 299, 328, 333 | 114, 106, 124 |
| A block that inserts and counts 10 such rows | 4.5, 5.0, 16.5 | 0.5, 0.6, 1.0 |
| Deleting 1,000 of 200,000 rows by `ctid` | 171, 156, 106 | 3, 3, 12 |

The creation of a temporary table waits for a global commit ([design](../design/temporary-tables.md)), and a condition on `ctid` scans the table.
The cause of the gap in the two short transactions was not measured.
