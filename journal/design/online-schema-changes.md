# Online schema changes

## Problem

A change that reads every row in one serializable transaction either fails with `40001` under write load or blocks
the writers for its whole duration.

## Design

Every transaction validates the schema version at commit, so two versions never commit side by side. That removes the
need for the delete-only state of lease-based designs: one intermediate state is enough.

That state is general. `Table.Change` holds the whole target descriptor, and writers convert each row to it. One
mechanism therefore covers indexes, constraints, type changes, primary keys and locality. The alternative, a state
machine per column, index and constraint, was not built.

- Unique entries under construction carry their owner's primary key. Without it, deleting a duplicate that the backfill
  has not reached removes the other row's entry, and two identical rows look like one idempotent write.
- A batch reads a list of keys, not a span, so inserts do not conflict with it.
- To publish, the statement runs again on the current catalog with the same OIDs, and must produce the same target.
  That finds name clashes and new dependents with no extra code.
- A change whose gateway died is rolled back, not resumed: its client has already lost the connection. [Jobs](jobs.md) later replaced that.
- The version is random, not a counter. A counter would give a rolled-back catalog and the next committed one the same cache key.

## Measurements

Five simulated regions, 15 nodes, 20,000 products, `regionsql workload run shop --rate 200 --duration 14s`, with one
statement sent by psql during the run. The 32-core machine had a load average of 34 to 57 from other work. One run per
cell unless a range is marked; the figures are the local checkout p99 in us-east and eu-west. Every answer check passed in these runs.

| Statement on `stock` (100,000 rows) | First version | Escrow kept, validation without locks | Batches in the home region too |
| --- | --- | --- | --- |
| None | 18, 16 ms | | |
| `CREATE INDEX (warehouse_id)` | 31, 22 ms; took 3.4 s | | 21, 21 ms; took 2.9 s |
| `ADD CHECK (available < ...)` | 1,162, 557 ms; took 2.8 s | 35, 30 ms; took 2.8 s | |
| `SET (read_replicas = ...)` | 1,143, 2,753 ms; took 5.6 s | 1,991, 2,548 ms; took 7.5 s | 486 to 1,064 ms in two runs; took 3.8 s |

- The first version turned escrow off for any column that the change reads. Hot rows then queued behind cross-region checkouts.
  Now new checks become escrow constraints, and a rebuilt primary index gets the same delta.
- Wrong guess: that this would also fix the rewrite. Its median fell from 26 and 35 ms to 10 ms, but its tail did not.
  The batches were global transactions at the gateway, holding shared locks for WAN round trips. Forwarding them to the
  rows' leader made them local.
- Wrong guess: that the remaining tail came from cross-region escrow holds. It also appeared with local writers alone. A
  goroutine dump showed repeated deadlocks: a batch locked its new entries and then, at commit, its rows, and writers do the reverse.

The longest wait of 8 local writers on 20 hot rows, in each of four rewrites of 100,000 rows (five nodes, load average
about 35; the versions ran one after another, and each includes the changes above it):

| Version | Longest wait, ms | Rewrite, s |
| --- | --- | --- |
| Before | 1,498 to 2,114 | 2.8 to 3.7 |
| Split a batch that conflicts; never queue for the CPU token while holding locks | 585 to 1,652 | 1.7 to 3.0 |
| Lock the rows before the new entries (this doubled p99) | 430 to 594 | 3.0 to 3.6 |
| 512 rows a batch instead of 2,048; one seek for absent keys | 72 to 170 | 1.9 to 2.1 |
| The final code, at load average 80 | 149 to 294 | 2.2 to 2.4 |

The measurement under the checkout mix was not repeated.

On one node under the same background load, 1.5 million `pgbench_accounts` rows took 8.1 s for an index, 11.9 s for a
unique index, 2.3 s for a check, 1.9 s for a foreign key and 42 s for a rewrite with two secondary indexes (first version).

## What the tests showed

- `INSERT` evaluated the default of a hidden column, and so called a sequence that did not exist yet.
- Removing the mirrored delta loses 13 of 1,974 deposits in `TestSchemaChangesUnderWriteLoad`, so the test covers it.

## Lost increments during a key conversion

The mirrored delta went to the copy under the unconverted key, where no row was: 248 of 372 increments survived
`ALTER sku TYPE text`. Converting the delta's key was rejected. A conversion can map two rows to one key, and the delta would then change
the other row's copy. Increments now take exclusive locks while a key column is converted, so a hot row is slow during that change.

## Random writes during random changes

`TestRandomWritesSurviveRandomSchemaChanges` runs 30 changes a seed under nine writers, and compares every row count, the table and
each index with a model. Its first version missed the lost increments in its two seeds, probably because the writers mostly waited in
cross-region operations. With some writers that only increment it found them in 4 of 10 seeds, and with each key conversion undone by another, in 9 of 10.

It found no further wrong answer, but changes that failed after a batch had been the deadlock victim 100 times.

| Version (each includes those above it) | Failed seeds |
| --- | --- |
| Before | 2 of 8 |
| Split a batch down to single rows | 5 of 24 |
| A new span lock queues behind an older waiting writer | 5 of 30 |
| After two conflicts a batch locks its rows exclusively | 0 of 30 |
| The same with the final test | 0 of 100 |
| The final test without the span rule | 2 of 30 |

Wrong guess: that lock order within a batch was the cause. `pg_locks` showed two livelocks. In one, three cascading scans were victims in
turn, and each locked its span again before the next let go, so the oldest writer never ran. In the other, a batch's shared lock
did not wait for a writer that had not prepared; the two deadlocked on the new entries, and the retry took the lock again while the writer
waited for a scan. The splitting was not measured by itself after the other two changes.

## Many constraints

Each unnamed check tried every earlier number, and each try searched all checks: 10,000 checks took over 25 s and ignored
`statement_timeout`. Remembering the next number gives 3.1 to 3.4 s of CPU in three runs, and 0.2 to 0.35 s for 1,000.

## Random keys during a rewrite

A rebuilt unique index locked each key in every region, so a rewrite turned local inserts with a `gen_random_uuid()` key into global
transactions, which failed while any region was cut off. Passing on that the key is random would have helped only inserts. But the old
index is still enforced, so a new one on the same unconverted values can have no duplicate in another region. It now checks only the
row's own region, for updates and backfill batches too. So does an index on a new column that `gen_random_uuid()` fills.
