# Backup and restore

## Problem

A group that loses most of its voters is gone, so operators need a consistent copy of all regions, taken under load. Neither an
interrupted backup nor an interrupted restore may look complete.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| `pg_dump` | It works, but covers one database without passwords, and a truncated dump replays its first part. |
| Copy each group's Pebble span | Groups are folded through different timestamps, and a restore would need the same groups. |
| One transaction for the whole restore | Atomic for free, but limited to about 10 GB, all spilled to the gateway's disk first. |
| Scan every index at one pinned snapshot; restore in batches and publish the catalog last | Chosen. |

The stream travels as `COPY`, which already has TLS, authentication, cancellation and flow control. Entries are copied undecoded, so
a restore builds no index and checks no constraint. The price is that the file's version covers the key and row encodings, and that
regions must keep their positions. `test/compatibility` keeps a backup of each release for that reason.

## Making a restore atomic

Writing rows under the backup's own storage identifiers is unsafe in two ways. After an interrupted restore, the next
`CREATE TABLE` would be given the same identifier and inherit the rows. And after a restore into the emptied source cluster, the
pending collection of the dropped tables would delete the restored rows and sequence states. So a restore first allocates new identifiers.

Cleanup reuses the collector of dropped tables: the restore declares its storage to be garbage, and keeps postponing the deadline. The
collector changes that deadline before it clears anything, and the final transaction checks it. A gateway that was cut off for
a minute therefore fails instead of publishing empty tables.

Each frame's CRC continues from the previous one. Independent checksums would accept a file with a frame missing.

## Batch size

The first guess was that batches should stay under the 4 MiB at which a transaction spills to disk. These are single runs on 4 cores
of a machine with a load average of 25 to 35, so only large differences count.

| Restore | 16 batches of 1 MiB | 6 batches of 8 MiB |
| --- | --- | --- |
| 2.8 million shop rows, five regions | 23 s, 2.1 GB | 31 s, 1.3 GB |
| 10 million narrow rows, one node | 78 s, 3.6 GB | 21 s, 2.1 GB |

Memory is the gateway's peak resident size. With small batches, a heap profile showed version histories and locks, which an ordinary
transaction keeps for each row, among the largest parts, and memory was still growing at the end. A bulk transaction has
span locks and 2 KiB chunks instead. With 900 MB of wide rows its memory levelled off near 2.5 GB. Large batches were slower on the
shop, but were chosen for their memory.

## Surprises

- A test deleted rows just after a backup had started, and the backup lacked them. A fixed snapshot lies up to the clock bound in the future, so that was correct.
- `PgConn.CopyFrom` waits on a mutex, which stops virtual time. The tests send the `COPY` messages themselves.
- Pebble's row-based table writer pools channels across stores, which crashes under `testing/synctest`. Spill files now use the columnar format.
