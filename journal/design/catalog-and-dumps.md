# System catalogs and pg_dump

## Problem

Clients read about 50 catalog relations with queries that cannot be changed. pg_dump must produce a file that PostgreSQL restores.

## Catalog rows are computed on each scan

Stored catalog tables would have to be kept consistent by every schema change. Computing rows from the statement's
descriptors needs no such code, and shows a transaction its own DDL. The cost is a full scan per query. With 300 tables of
10 columns on one node (one run each, shared 32-core AMD EPYC):

| Operation | Time |
| --- | --- |
| `information_schema.columns` of one table | 8.8 ms |
| `pg_attribute` of one table | 5.6 ms |
| `psql -c '\d+ table'`, process start included | 83 ms |
| `pg_dump` | 0.62 s |

That was fast enough to build neither a cache nor lookups by OID. A tool that issues one query per table does quadratic
work, which will matter at some thousands of tables.

`relations.txt` has PostgreSQL's full column lists with defaults, so a row function names only the columns that vary.

## Locality in dumps

pg_dump prints `pg_class.reloptions` verbatim, and PostgreSQL rejects `WITH (locality = ...)`.

| Option | Drawback |
| --- | --- |
| Always show the parameters | No dump restores into PostgreSQL, which is the rollback plan. |
| Never show them | `\d+` hides the locality, and no dump can keep it. |
| Hide them from pg_dump unless a setting asks (0.2.0) | A default dump, restored into regionsql, silently moved every row to the primary region. |
| Put them in `COMMENT ON TABLE` | Lost with `--no-comments`, visible in PostgreSQL, and `COMMENT` would rewrite a table. Not built. |
| Put them in SQL comments within text that pg_dump copies verbatim (chosen) | The result depends on `application_name`. PostgreSQL keeps a column option, `n_distinct=0`, which is its default. |

The first version hid only the parameters. A trial with a `regional_by_row` table showed two more obstacles:
`DEFAULT gateway_region()` does not exist in PostgreSQL, and an unqualified `colocate_with` does not resolve under the empty
search path of a restore.

pg_dump quotes `reloptions`, so no comment can pass there. It does not quote `attoptions` or expressions.

## Statistics views and verifiers

The counters of `pg_stat_user_indexes` and its relatives are NULL, because tools advise dropping an index with `idx_scan = 0`.
No catalog used to show password verifiers. PgBouncer's `auth_query` needs them, so `pg_authid` shows them to superusers, who can already read them in a backup.

## Tests compare with PostgreSQL

Each client job prints what it observes and runs on both servers, so the tests hold almost no expected values. That
showed a defect that no single-region test could: the first `serial` value was not 1 through a node outside the table's
home, because a forwarded statement drew its values twice. It also showed that PostgreSQL respells `CHECK (x IN (...))`
when it restores its own dump, so the reference for a dump is a PostgreSQL-to-PostgreSQL copy, not the original.
