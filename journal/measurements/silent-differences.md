# Verdicts on the silent differences from PostgreSQL

The docs of 0.4.0 had 49 differences from PostgreSQL that give no error. One is a bug if it loses data or gives a wrong result under default settings.
A model compared each with the current docs. "Run" marks those that it also ran on real processes, beside PostgreSQL 15 where that has the feature.

| | Difference | Run | Verdict |
| --- | --- | --- | --- |
| 1 | A destroyed region loses its last local commits | | Design: the price of local commits. `commit_durability` prevents it |
| 2 | A region-durable commit is visible before its acknowledgement | | Not a default; nothing acknowledged is lost |
| 3 | `read_replicas = 0` dies with its region | | Not a default |
| 4 | Rows expire while a dump loads | Run | **Bug, [fixed](../bugs/rows-expire-while-dump-loads.md)** |
| 5 | `DEFAULT gateway_region()` follows a failover | | The function's meaning |
| 6 | Colocation and `region_from` can end | | Only placement changes |
| 7 | Sequences have gaps and no order across nodes | Run | As with `CACHE` in PostgreSQL |
| 8 | No policies; `CREATEROLE` of PostgreSQL 16 | | `CREATE POLICY` is refused, and row security denies |
| 9 | Storage options have no effect | Run | Same results. `UNLOGGED` now keeps a table out of feeds |
| 10 | Temporary objects ignore `max_staleness`, and reach archives | | Reads are fresher. Archives now omit the rows |
| 11 | Triggers of partitions | Run | PostgreSQL forbids reading a generated column in a `BEFORE` trigger. A cascade fires a partition's statement triggers: **bug, [open](../bugs/cascade-fires-partition-statement-triggers.md)** |
| 12 | Learned locks; columns that conflict as one | | Waits and retries only |
| 13 | `DROP DATABASE` ignores unreachable sessions | | It drops what it was told to |
| 14 | Stronger or wider row locks | | Waits only; transactions stay serializable |
| 15 | `SKIP LOCKED` skips just-released rows | | Its view is incomplete by definition |
| 16 | Writes follow the index order | Run | PostgreSQL leaves the order open |
| 17 | `1/0` fails only when evaluated | Run | A right result instead of an error |
| 18 | Evaluations of `BETWEEN`; `ctid` is the key | Run | The counts now match. Which duplicate has the least `ctid` is unspecified |
| 19 | `fastupdate` is ignored | | Same results |
| 20 | Byte order with Unicode case conversion | Run | A locale, like `C.UTF-8` |
| 21 | `extra_float_digits`; domains of polymorphic results | Run | The first is no default. The unchecked result was a **bug, fixed** |
| 22 | Types need no privilege; new enum labels work at once | Run | `USAGE` is checked. A right result instead of an error |
| 23 | Corner cases of `json`, `power`, `tsquery` and others | Run | PostgreSQL's result is unspecified or the less exact one |
| 24 | Extension functions are built in | Run | A right result instead of an error |
| 25 | Always serializable; a rollback to a savepoint keeps locks | Run | Stronger isolation; waits only |
| 26 | A cut-off node accepts old logins | | Design: bounded by a setting, and it can only read stale rows |
| 27 | Staleness behind a pooler | | Not a default |
| 28 | `synchronous_commit = off` and others have no effect | | Same results, more durable |
| 29 | `COPY` skips empty lines and mixes line endings | Run | An empty line has no data. A stray CR split a value: **bug, [fixed](../bugs/copy-splits-value-at-carriage-return.md)** |
| 30 | CSV drops a byte order mark; `NULL ''` | Run | A marked file must load like a clean one. `NULL ''` is as in PostgreSQL |
| 31 | A locking cursor returns a row after an `UPDATE` that kept its values | Run | The row is in its snapshot, and current |
| 32 | Stale reads ignore table locks; waiters have no order | | Each reader has a consistent snapshot |
| 33 | Notifications of different nodes have no order | Run | Design: one order needs a global commit for each. None was lost or repeated |
| 34 | Prepared `'now'` and `regtype` literals | Run | `'now'` is as in PostgreSQL, which also resolves a name again after an invalidation |
| 35 | Three settings have no effect within a routine | | A longer wait, or no default |
| 36 | `OPEN` and set-returning functions run to their end | Run | **Bug, [fixed in part](../bugs/unfetched-rows-have-side-effects.md)** if the query has side effects. The rest changes no result |
| 37 | Moves by `region_from` fire no trigger; deferred triggers come first | Run | A move has no counterpart. The order accepts a commit whose keys hold |
| 38 | No notice for stop words | Run | Same results |
| 39 | Feeds send net changes | Run | **Bug, fixed**: each operation is sent. Escrow updates of a row still merge |
| 40 | A changed key is a deletion and an insertion | | **Bug, fixed**: it is an update |
| 41 | A consumer without a position gets repeats | | As after a crash of PostgreSQL |
| 42 | An LSN is a time | | Order and resumption hold |
| 43 | An initial copy ignores a slot's region | | Not a default |
| 44 | A recovery can lose subscribed changes | | A subscription's commits are global, so only as in 3, or beyond the tolerated losses |
| 45 | Subscriptions check no foreign keys | | As in PostgreSQL |
| 46 | A cut-over needs manual steps | | As in PostgreSQL 15 |
| 47 | Writes must stop during a dump and restore | | As in PostgreSQL |
| 48 | A dump respells some expressions | Run | PostgreSQL has no regions. The order of a dump had [bugs, fixed](../bugs/dump-lacks-dependencies.md) |
| 49 | Catalogs are partly empty | Run | No stored data is affected |
