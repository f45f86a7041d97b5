# Restores of an archive under the shop's load

[`archive-restores.py`](../../test/benchmark/archive-restores.py) ran once at 03a55d14 with seed 1: nine processes in three regions, 150 checkouts a second for 150 s, and an encrypted archive in MinIO
with a base backup each minute. The run had 5 kills, 5 pauses, 5 cuts of a region, 10 range moves and a repricing of 2,000 rows. Other work kept the machine's load average between 100 and 190.

| Check | Result |
| --- | --- |
| 20 random moments, each restored into a new cluster | Every order that was acknowledged 50 ms earlier is there with its lines, and none that was rejected or began 50 ms later. Totals, prices and stock add up. 20 to 48 orders were concurrent with each moment, and could be either |
| The timestamps of 20 snapshots that clients read during the run | All six tables have the snapshot's row count and digest |
| `region recover --backup LOCATION` after one region's disks were wiped | Its five tables equal their state at the backup, and `workload check shop` passes. The archive lists a gap of 26 s |
| The access key, secret key and encryption key, as bytes, hexadecimal and Base64 | In none of the tables and views of `regionsql` and `pg_catalog` on any node, `status.json`, the metrics, goroutine dumps, a slot for all tables, logs, command output, stored objects or a single-file backup |

The search cannot see into compressed or encrypted files. Those have only the rows of tables and of the schema, and a job's record is neither. The record is on every node's disk, as
[backup.md](../../docs/backup.md#locations) says, and stays in its log and tables until they are truncated and compacted.
