# Feeds, backups, routines and reads together under faults

A model that had written none of these features tested them on real processes, with clients that share no code with the server. Those were not kept.
Each cluster had three regions of three nodes, 40 to 80 ms apart, on a machine that other work overloaded. So no bound on a duration was checked.
The binaries ranged from 6cca54e2 to b3d7880f.

## Defects

| Defect | Found by | Fix |
| --- | --- | --- |
| A worker kept the snapshot of a report's part. Its next forwarded statement began there, and a write failed with `XX000` | One such error after a wiped disk | a1286cc4 |
| A block that rewrote a table with a `numeric` key and deleted a row sent a deletion without the key, so a consumer kept the row | Random schema changes against a model of the feed | e9897d09 |
| psql's `\d` failed, because a function was defined twice | Using it | 5b4914fb |
| Three differences of partitions from PostgreSQL, in cascades and triggers | Random statements on both | [Documented](../../docs/schema.md#partitioned-tables) |

Not explained: one `DROP DATABASE (FORCE)` made 45 cross-region round trips and got `58R01` without a fault, beside concurrent restores.

## One mixed workload

Five runs took 12 minutes, and four of them had 61 faults. Those were SIGKILL of one, two or three nodes of a region or of all nodes, SIGTERM, pauses,
cuts of a node or a region, wiped disks and clock steps. Meanwhile 264 range moves and 402 schema changes succeeded, beside bulk `COPY` and `TRUNCATE`.
One run had `read_replicas = 0`. None of these checks failed:

| Promise | Check | Count |
| --- | --- | --- |
| Durability, no oversell | Acknowledged orders exist and refused ones do not. Stock plus orders is constant, and stock is not negative, while rows are emptied and refilled | 329,301 orders |
| Freshness, at most one execution | A counter lies between its acknowledged and its attempted increments, also forwarded ones | 1,133,023 reads |
| Triggers and retries | Balances equal the sums of their audit rows. In one run, no notice arrived twice | 18,833 transfers |
| Feeds | Those invariants hold after each transaction. Each old row equals the model's, and the final rows equal the tables | 947,478 transactions |
| Backups | A restored database has the invariants and every earlier commit | 15 restores |
| The archive | A restored database equals the feed's model at that time | 20 restores |
| GIN indexes | A text search and a trigram search equal a scan, while their indexes are built and dropped. The plans were not recorded | 991 comparisons |
| Serializability (one run) | No write skew, no phantom, and a repeated scan shows the block's own write | 158,781 blocks |
| Row expiry (one run) | A renewed row stays | 27,748 renewals |
| Subscriptions (two runs) | pgbench's tables are equal on PostgreSQL, on its subscriber regionsql, and on a second PostgreSQL that subscribes to that | 51,172 transactions |

SIGKILL loses no unsynced write, so only the simulation covers a power loss with postponed syncs.

## Separate checks

| Subject | Method | Result |
| --- | --- | --- |
| [Reads at followers in blocks](../design/follower-reads.md#reads-in-blocks) | After 67 training blocks, a block reads one of two rows that a writer changes together, before or during the block. It reads the other in one of 16 ways, and ends with a write, without one, or by `ROLLBACK` | No stale read or unequal pair in 7,011 pairs, 4,050 of them under 29 faults |
| The same without the predictor | A build that treats every block as a writer, under 23 faults. It counted 2,612 blocks that had read below their snapshot | None in 7,088 pairs |
| The cached schema version | Prepared statements on all nodes, during 75 replacements of a function and a trigger, and 13 faults | No old definition in 29,688 answers |
| Schema changes in feeds and the archive | 410 random transactions, with savepoints, pipelines and `DO`; 54 restores to a time between two | The second defect above |
| A full restore | From the archive into a new cluster, with kills of nodes | Equal rows |
| Reports | 47 queries over 160,000 rows, outside a block and inside one | Equal results |
| Sharded and regional slots | The union of each kind against a whole slot; a regional slot during a cut of another region | Equal; it continued |
| An encrypted backup | A flipped bit, a truncation and a substitution of each of 9 files | All detected, except in the job's `plan`, which no restore of a backup reads |
| Privileges of routines and triggers | One script on both servers | As in PostgreSQL, except that `subconninfo` is hidden instead of refused |

The first comparison of reports proved nothing: a function in `pg_temp` kept the session's queries at the gateway, as their durations showed.

## Changed tests

The tests that were replaced since 9d1d3686 are as strict as before, or tested a removed mechanism. Two are looser: `small_types.sql` accepts a second, closing connection,
and the test of a busy node's batches allows 1.5 syncs per tick, where it had bounded a write's duration within 5%.
