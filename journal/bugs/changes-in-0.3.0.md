# All changes of 0.3.0

The full list behind the [changelog](../../CHANGELOG.md)'s summary. The [upgrade guide](../../docs/upgrading.md) has the data checks and changed behaviour.

## Locality

- The table parameter `region_from` stores each row in its parent's region. See the new [tutorial](../../docs/tutorial.md).
- Serial and identity keys, and keys from which the region is generated, no longer make an insert a global transaction.
- A single `UPDATE` or `DELETE` of another region's row by a key without the region takes one round trip.
- `EXPLAIN` shows checks, cascades and the kind of commit, and has `FORMAT JSON`. `EXPLAIN ANALYZE` includes the commit and waits for closed timestamps.
- Schema changes give a notice for keys that cross regions, and `SET local_only = on` rejects statements that do.

## Contention and speed

- Queries are planned by [table statistics](../../docs/sql.md#statistics), which are sampled in the background and by `ANALYZE`. `LIMIT` ends partly ordered sorts, grouping and
  `UNION` early. `pg_relation_size` and `reltuples` return estimates.
- A large `INSERT` or `COPY` of scattered keys, such as UUIDs, no longer stalls its node for seconds at the commit.
- More updates of a hot row run concurrently: with assignments such as `updated_at = now()`, with `CHECK` instead of a guard, with a partial
  index on the counter, and with `RETURNING` outside a transaction block.
- Transactions that read a row or span and then write it queue instead of failing again and again, because their `SELECT` learns to lock. A conflict
  no longer makes a connection's next, unrelated transaction take locks.
- Transaction blocks that race for a key that is unique across regions get `23505` instead of `40P01`.
- A query that takes many advisory locks takes the free ones in one global commit.
- Thousands of small transactions on a global table no longer stall its readers, and frequent price changes no longer starve cross-region
  checkouts. In exchange, a write to a global row that failed checkouts have just read can start up to 1.25 s later.
- An online schema change no longer fails with `40001` after repeated deadlocks with writers of several rows.
- A schema change fails only the open transactions that [use what it changes](../../docs/schema.md#schema-changes), and reclaiming dropped
  data no longer stalls a long migration.
- During an online rewrite of a table keyed by `gen_random_uuid()`, local writes stay local, also while another region is cut off.
- On Linux, connections run on event loops, which takes less CPU; `--no-event-loop` restores goroutines. An idle node no longer delays
  commits to batch them, and a busy one by up to 5 ms. Infrequent reads of another region's rows wait about 8 ms longer.
  A node runs under the `SCHED_BATCH` policy unless you set another than the default, and no longer executes itself a second time at its start.
- Drivers and load balancers can [connect to a region's leaders](../../docs/clients.md#connecting-to-the-leaders): `leader_routing`, `/health/leader`.
- Equal single-statement increments of a row in another region share one commit, and frequent price changes rarely fail a checkout's retry.
- These no longer stall: remote statements after a lock wait of 2 s, a request for the last units, timeouts in a long lock queue, and a block that continues after a `CHECK` violation on a busy row.
- `NOWAIT` does not fail on the lock of a transaction that has ended, and a rejected guard causes no `40P01`. `lock_timeout` includes the wait of a forwarded statement, and admission control applies to `EXECUTE`.

## Faults

- Bulk transactions, concurrent updates with assignments, flushes, compactions and snapshots no longer fill a disk, so `53100` comes earlier. A voter whose disk is over half full catches up, and so does
  one with rows of many megabytes. A dropped replica's space returns at once.
- Functions, parsing, savepoints and online schema changes respect `GOMEMLIMIT`, and cached plans are bounded in size.
- Index lookups of wide rows stream, `GROUP BY` spills groups that grow, and an oversized value no longer discards savepoints.
- A recovery of the global group completes a cross-region commit if the copy of one participant has its record.
- Checkouts continue when one link or connection fails, when any three machines die, and when a leader is slow or its store stalls.
- While a region is cut off, lock waits inside it end in `58R01`. Elsewhere, bounded-stale reads of its rows keep working, and so do lookups
  and upserts of other regions' rows by a unique key.
- Clocks that step forward and back in a cut-off region no longer disable it for the size of the step.
- An abandoned online schema change is rolled back even while dropped data is unreachable.
- A transaction that waits for a region without a quorum releases its locks elsewhere.
- A statement that waits for a cut-off region releases its transaction's reservations in third regions.
- An insert needs no other region for a random UUID in a text column, or for a serial key under a partial unique index.
- `CREATE TABLE` in a transaction block finishes while other sessions change the schema.
- `ALTER DEFAULT PRIVILEGES` fails only the open transactions that have created an object that it concerns.
- A bounded-stale scan of a cut-off region waits for a busy replica instead of failing.
- A block in one query string never gets `53400`, even with a cursor, a large result or a final `ROLLBACK`.
- An unnamed statement that is sent by itself no longer fails with `0A000` during an `ADD COLUMN`.
- `regionsql.ranges`, and a schema change that starts during a cut, obey `unavailable_timeout`.
- A region that returns from a cut catches up at a rate that does not stall the others.
- An open transaction with DDL or `TRUNCATE` blocks only [changes of the same objects](../../docs/schema.md#schema-changes).
- A global voter that was down for up to 10 minutes, and missed under 128 MiB of log, restarts without a snapshot. Snapshots between regions are faster.
- A voter that stopped on SIGTERM votes again after a reboot even if another is lost.
- A failed `fdatasync` followed by a restart leaves no gap in the log. Leases allow clock rates to differ by 20% instead of 2%, which covers the slew of chrony.
- A node with a nearly full disk drops its read replicas, and refuses inserts and updates with `53100` instead of stopping the node. Large strings, bulk transactions and prepared
  statements count against `GOMEMLIMIT`. Its default, and that of `--cache-size`, follow cgroup v1 and `MemoryMax=`.
- After a restart, bounded-stale reads wait for the global log if most of its voters are reachable. With earlier clocks they could exceed their bound.
- A restarted node waits until its clock has passed every timestamp of its previous run. With correct clocks that ends up to 2 s after the stop, or 4 s if all nodes restart.
- A group that is created during an outage, by a table, a move or a recovery, has all its voters, and needs a majority of them. It could acknowledge commits on one disk.
- `/health/ready` fails on a node with an empty or older disk until it votes again. Replacing disks in turn could destroy every replica.
- A node with the `--advertise` or a copied data directory of a running node exits. It made that node discard its Raft state.
- A single node, or any only voter of a group, exits and changes nothing if its manifest or the end of its log is damaged. It dropped commits or deleted intact files. Its commits now take two syncs. To start one from an older copy of its directory, delete `/dev/shm/regionsql-UID` first.
- `regionsql node drain` counts the outgoing voter of a move, and a drain that runs at the same moment.
- A node survives statements that overflowed the parser's stack, clients that used up its file descriptors, SIGHUP and SIGPIPE. It makes its data
  directory private, and releases a vanished client's locks after 30 s, or some minutes if it had stopped reading a result.
- `regionsql init` sets the password of `root` even if a client has changed the schema first. On a cluster without certificates, check that `root` has one.
- An older copy of a disk is also detected after it has run alone and restarted.
- Advisory and table locks outlast a forward step of all clocks.
- Bounded-stale reads of a cut-off region work on rows whose commit was in progress at the cut.
- A cut-off session that holds advisory or table locks is terminated within 30 s, whatever `unavailable_timeout` is.
- A range move no longer fails a backup that has just started. A cursor whose range moves within 3 s of its `DECLARE` gets `40001` instead of later commits.
- A voter no longer fills its disk while it catches up. It waits for space or a snapshot.
- `/health/ready` fails with `certificate_expired` once the node's certificate has expired. A failed node that cannot close exits after 10 s.
- `--disk-check majority` no longer accepts an older copy of a data directory after a reboot. For that, a node keeps a small file in `$XDG_STATE_HOME/regionsql`, by default under `~/.local/state`.
- A global write whose leader fails while it waits for a dead node's read lease now ends in `58R01` once `unavailable_timeout` has passed. It used to start over with most of the timeout.
- A node that has missed writes to global tables no longer fills its disk to catch up. It is not ready until half of its reserve is free.
- `node drain` no longer counts a voter that needs a snapshot, lacks the space to catch up, has an expired certificate, or reaches the others only through the drained node. The first two are reported as `group_under_replicated`.
- A backup, a cursor or a read-only transaction no longer fails with `40001` when a leader restarts and leads again.
- `unavailable_timeout` now also counts the network delay of small reads and the wait after a clock step. `58R01` could come over half a second late. With a timeout below about 0.6 s, a statement that meets a clock step is now refused.
- A voter no longer trusts its data directory after a copy of it has run at another path of the machine, and `--disk-check majority` no longer accepts a disk that the machine knows to be older. Either could lose a commit whose only other holder was down.
- The first serial insert into a new or truncated `regional_by_row` table no longer needs every region.
- A bounded-stale block can read a cut-off region in a later query, if its earlier results have not changed since the cut. `last_read_timestamp` then goes back.
- A node that restarts while another region is cut off keeps serving bounded-stale reads of that region, through the global leader.
- Quick restarts no longer take 16 MiB of disk each, which could stop a nearly full node from starting.
- A range move waits for open cross-region reservations before it holds other writers, instead of blocking those for 2 s.
- A scan of busy read replicas gets `58R01` far less often under a short `unavailable_timeout`.
- A node exits 30 s after SIGTERM even if its store is stalled, and a backup waits for a paused voter that alone has its snapshot.
- A backup survives a pause or cut of its node in its first second. Its output starts about a second later.
- A cut-off holder of an advisory or table lock is terminated at the end of its lease even while it waits for a commit (`40003`) or a release.
- The `COMMIT` of a block that has only locked a table fails if the lock's lease has ended.
- A nearly full global non-voter flushes early, so that it serves after a crash.
- Small reads that are each answered late count in full against `unavailable_timeout`. Such a statement gets `58R01` instead of a late result.
- A statement that is forwarded just after a cut is refused within `unavailable_timeout`.

## Regions and recovery

- `regionsql region recover` [rebuilds](../../docs/regions.md) a lost region, or the global group, from its surviving replicas or a backup. The other regions keep their data, except that a recovery of the global group loses its last commits in them too. Only backups of this release can be used for it.
- `regionsql region add`, `drop` and `list` change the regions of a running cluster.
- `regionsql backup --exclude-region` backs up the other regions while one is unavailable.
- A decommission, the dead-node timeout and low disk space no longer delete a read replica of a group without a quorum. The decommission waits instead.
- A recovery uses a restarted voter whose group received all its rows by a move or a recovery.
- `regionsql backup` does not replace a file that appears while it runs.
- A recovery keeps the rows of a table whose rewrite the copy lacks, and prefers a backup that is newer than the copy.
- A recovery fills an added column whose backfill its source lacks, and names the columns that may get other values.
- `region drop` waits while the region has a read replica that may be the only current one. If its node is lost, decommission it.
- A recovery keeps fewer transactions in part. It takes all copies back by up to a minute if one lags, completes commits with global writes, and keeps direct commits with a second region that is down.
- An old node stops as soon as it reaches a cluster whose global group was recovered without it.
- A recovery's plan shows its rollback, prints `unknown` for a count of partial transactions that it cannot know, and refuses an outdated copy while a read replica is unreachable. The recovery waits for the new read replicas.
- A read replica of a lost group keeps its last commits across a restart.
- A recovery of the global group gives all survivors the same topology. Before, a group identifier could be used twice.
- A session of a role that was dropped before a restore ends, instead of becoming a restored role.
- A move deletes the old rows only once a read replica of the new group has them, or after five minutes.
- `region drop` keeps the read replicas of a lost region, and its nodes can restart until it has finished. One step of a region change no longer fails a block with DDL.
- `region recover global` advances each sequence by 2^26, or by a sixteenth of its remaining range if that is less, to pass the values of lost reservations.
- A read replica that moves is deleted only once another in its region is current, so `node decommission` waits for the copy.
- `region recover` removes a partial transaction also if a read replica crashed shortly before the loss, or if later cross-region commits do not depend on what it removes. Nodes with read replicas now flush their store every 5 s under load.
- Adding or dropping a region no longer removes a global voter before its replacement votes. While regions were added to a cluster of one, the global group could have a single voter, and the loss of its disk lost commits.
- Adding a region no longer fails statements in the other regions with `58R01` while its nodes copy the global tables.
- `region add` and `region drop` keep the global group's voters when a node dies or is drained meanwhile, and a drop does not wait for a dead replacement.
- `nextval` and `setval` fail with `58R01` until `region recover global` has advanced the sequences. Clients could draw lost values again.
- A recovery after two moves of a table no longer restores rows that were deleted between them, unless it warns that the table may have deleted ones. Its plan counts the direct commits that another lost region lacks.
- `region recover` no longer fails with `has not logged` when a node has a stale leader for a surviving group. Its plan also counts the partial commits of a group whose leader it cannot reach.
- `region recover` prints timestamps that are earlier by `--max-clock-offset`. A commit that was acknowledged just before a printed timestamp could be lost.
- `region recover` also rolls a partial transaction back after a clean stop or restart of a read replica, after a bulk transaction of the lost region, and when one group has a surviving voter.
- `regionsql backup` starts over after `40001`, at most twice.
- A recovery's rollback keeps the commits before the partial one if a read replica was paused or cut off.
- A recovery commits a direct commit that every participant has prepared. A gateway that was paused or cut off meanwhile reports `40003`. It could acknowledge an aborted commit, or commit it only in the surviving regions.
- A decommission no longer waits for ever for a dead node of an added region.
- If a global recovery has lost the widening of an integer column, a value past its type fails with `22003` instead of being truncated. Repeat the `ALTER TABLE`.
- Reads and backups that wait for a lost region continue after its recovery.

## Diagnosis

- `40001` and `40P01` name the table and key, and `EXPLAIN` says why an `UPDATE` locks exclusively. Statement statistics and the status page's hot
  rows show lock waits and the kind of commit.
- `/health/ready` also fails on a node that withholds its vote, has a stalled disk or reaches no leader of its region's rows. The status
  page, `regionsql node status`, the table `regionsql.problems` and new metrics name each fault, and a release includes alert rules.
- New catalogs: `pg_authid`, `pg_shadow`, the `pg_stat_*` and `pg_statio_*` views of tables and indexes, and three views of `information_schema`.

## Other SQL fixes

- A transaction sees the restock or insert that made its guarded update succeed. A guard with a NULL column is never true.
- `COMMIT` of a transaction that ran `FOR UPDATE` and wrote nothing fails with `40001` if it has lost one of those locks.
- The statement after an advisory or table lock sees the previous holder's commit.
- A pipeline or multi-statement query that the server retries twice no longer gets a corrupt reply or `XX000`.
- A portal has the snapshot of its Bind, a `FOR UPDATE` cursor skips rows that its transaction has changed, and a row's error waits for its `FETCH`.
- Planning, `ANY`, `?|`, `?&` and searches of arrays obey `statement_timeout` and cancellation. Planning obeys the node's memory limit.
- A subquery can read a grouped column that a view computes, and a view's subquery no longer defeats an outer `CASE`. A float `RANGE` offset saturates.
  A volatile subquery runs once if constants make its outer references irrelevant.
- `set_config` with a NULL value resets the setting, and the rest of its statement sees its change. A custom setting is empty, not undefined, after its `SET LOCAL`.
- Long `IN` lists follow `set_config`. A stored literal before `BETWEEN` or `IN` keeps its time of day. A stored one-dimensional `regclass[]` literal follows a rename.
- The referential actions of an unread `WITH` query follow those of its statement, so they no longer bypass `RESTRICT`.
- `(ROW(nextval(...), ...)).*` evaluates each field once.
- Deeply nested records and `WITH` queries fail with `54001` instead of ending the node. As in PostgreSQL, an array or record is limited to 1 GiB.
- These now give PostgreSQL's results: `sum` and `avg` over a sliding frame that exceeds `bigint`; a `RANGE` frame with an infinite offset; `DISTINCT ON`
  with a set-returning function; a subquery's row of NULLs in an outer join; the field names of a whole row with column aliases; saving and restoring a numeric
  `TimeZone`; `MSK` and `SGT` at past dates; `to_char` with `Y,YYY`, `\"`, `FM` or a float; `ON UPDATE` actions when a key changes from `1.0` to `1.000`.
- A partial index is used, and inferred by `ON CONFLICT`, when the condition implies its predicate. `UPDATE` may assign several
  elements of one array. `VALUES (alias.*)`, `SET (a, b) = ROW(alias.*)` and `OVERLAPS` with intervals or times work.
- A deferred foreign key also defers a partly NULL `MATCH FULL` key. An update that closes a `region_from` cycle across regions ends.
- One statement may insert a `region_from` child before its parent, or upsert a child whose parent it moves.
- A dump with a view that groups by a primary key restores.
- Regular expressions honour `statement_timeout` and cancellation.
- A server retry no longer repeats `setval` or `pg_advisory_unlock_all`. A transaction can read `last_value` and then call `setval`, and sequence calls obey `unavailable_timeout`.
- After a pipeline's retry fails, a skipped Parse no longer replaces the unnamed statement.
- Every query of a block meets its `max_staleness`. A forwarded write obeys its client's timeout and cancellation, and avoids a node with a bad clock.
- A pipeline is also retried if Parse or Bind finds its conflict, after a `COPY`, and past 4,096 statements. A write of another region's row can take an advisory lock.
- `LOCK TABLE` locks the table that has the name after its wait. `CREATE TABLE AS`, online schema changes and those queued behind them wait for table locks.
- Sequence values increase for a client whose statements are forwarded. A narrowed bound keeps the reserved values, and `currval` ends with a rolled-back sequence.
- `DROP IDENTITY` keeps the column's other sequences. Dropping a sequence that a `CHECK` uses needs `CASCADE`, and naming an enum needs `USAGE` on its schema.
- `system_user` is an identifier, a `'now'` parameter equals `now()`, and `RESET SESSION AUTHORIZATION` restores a stored role.
- `\.` ends a text `COPY` also after data on its line. A view `FROM gateway_region()` can be dumped.
- A session's own updates of a row no longer get it `53400`.
- A cursor keeps its snapshot beyond its staleness bound and after a lock. A `FOR UPDATE` query with a fetch size skips rows that its transaction has changed.
- A query with a row limit keeps no advisory locks of rows that it has not returned.
- Contended and widely shared advisory locks no longer cause `58R01` or terminate sessions. Locks released during a cut pass on after it, and no longer delay timeouts by 5 s.
- A statement that queues behind a waiting `LOCK TABLE` gets no `40P01` unless its session holds an awaited lock.
- No commit lands under a `LOCK TABLE` that could not reach its node. Online schema changes obey `lock_timeout`.
- Deadlocks with advisory and table locks are found beside any number of row locks, and a retried locker wins them. Holds on unrelated columns cause no `40P01`.
- Adding or dropping a foreign key waits for a `LOCK TABLE` of the parent, and `CREATE INDEX CONCURRENTLY` for one in `SHARE` mode.
- After a server's retry, `ROLLBACK TO` releases the locks that followed the savepoint. A failed forwarded statement sets `currval`.
- A cycle through a table or advisory lock and the order of a row's queue is resolved without `40P01`.
- A cursor's `nextval` follows an `ALTER SEQUENCE` of its own transaction, and the rollback of one.
- Dates and arrays of dates in the target of `ON CONFLICT` follow `DateStyle = DMY`.
- `COPY FROM` in text format keeps a leading U+FEFF in a `bytea` or `"char"` column, with a warning, as it does for text.
- The array type of enum `en` is named `__en` in `pg_type` if an enum `_en` exists.
- A bulk transaction that writes one row or changes one table hundreds of times no longer takes seconds for each statement.
- A referential action reaches a child that its statement inserts in another region, also in an insert of over 8,192 rows.
- An error in an output expression no longer gives a row without fields.
- A cursor that uses a sequence or an advisory lock, or `FOR UPDATE` with a volatile call, no longer returns rows committed just after `DECLARE`. That `DECLARE` waits up to twice the clock bound.
- `ALTER COLUMN TYPE` from `smallint` no longer fails with `42883` for a check such as `date + n` or `round(x, n)`.
- One statement may change a parent's key and write its `region_from` child, in either order. Referential actions reach the statement's new children in every region.
- After `ADD COLUMN`, a view over a join with column aliases no longer blocks `DROP COLUMN` of a column that it does not use. Recreate a view that already does.
- Under a deferred `NOT VALID` key, updating another column of an old row, or rolling back a removal of its parent, no longer fails the commit.
- A deferred `NOT VALID` foreign key no longer fails `COMMIT` for a row that was deleted or rolled back.
- `INSERT ... ON CONFLICT` outside a block no longer fails on the deferred foreign key of a row that it does not insert.
- `pg_dump` no longer fails with `40001` when it waits for, or starts just before, the commit of a migration.
- `ON CONFLICT ... WHERE m IS DISTINCT FROM 0` matches an index whose predicate spells out the cast, as a restored one does.
- A `FOR UPDATE` cursor no longer returns versions committed after `DECLARE`. The fetch gets `40001`, or `SKIP LOCKED` skips the row.
- A false `23503` no longer follows `SET DEFAULT` under `region_from`, or a change of the primary key of a row that is exempt from a `NOT VALID` key.
- As in PostgreSQL, `BETWEEN` and `IN` evaluate a volatile operand for each comparison, and a string constant can continue after a `--` comment.
- Dumps with `uuid_generate_v4()` restore from and into PostgreSQL, and its dumps with `jsonb_extract_path` restore here. A dump omits `toast.` parameters.
- `DISCARD ALL`, `CREATE DATABASE` and the like work as the first statement of a pipeline.
