# Operation records

## Problem

A change log has each key's net change in a commit. The decoder inferred SQL operations from those and from the catalog after the commit. That cannot show a row that came and went,
the two keys of one update, the order of two updates, or which rows of new storage are only a copy. Models that tested 0.4.0 found 14 symptoms ([the bug](../bugs/feed-infers-operations.md)).

## Decision

The writer records what cannot be inferred, as an ordinary write of the transaction (S35). Savepoints, restarts, spills, bulk commits, witnesses and range moves then need no new code.
The flush skips these keys, and only a stream that names their index gets them.

- A record's key extends the row's key, so it adds no participant to a commit and is in the row's region and shard.
- Most records have no value, because the net change has the first and the last row. Only a second write of a key carries the row that it replaces.
- One counter of the process orders the records. Transactions with equal timestamps do not conflict, so their operations may interleave, and no transaction identifier is needed.
- An escrow update has no record. One would end forwarded combining, the read at the commit and commits of logged holds without a prepare.
- [A `test_decoding` slot](../bugs/text-plugin-sends-net-changes.md) gives all tables of its database records.
- What no record explains still goes through the old inference. That one rule covers escrow updates, 0.4.0's logs, and a transaction that is open during `finalize`.

| Rejected | Reason |
| --- | --- |
| Both rows in each record | It doubles the log, and the join is needed anyway to find the net changes without records |
| Keys in the order of the operations | The decoder would sort less, but each region's records would lie in one group |
| Rows in the keys of deletions, without a change to the flush | Keys end at 8 KiB, and Pebble would get a tombstone for each |
| A bit of the storage identifier as the mark | An OID above 2^31 would keep real rows from being stored |
| A hidden field in the row | A deletion has no row |

## Cost

Without a publication, an execution tests two more fields, and a row two flags. These are from 4 cores of a shared machine, as the median and the range of three runs.

`BenchmarkWrite` has one node with a slot, on tmpfs, and a table without secondary indexes. On a disk, its results were all noise. Processor time for a statement, with the client:

| Statement | Unpublished (µs) | Published (µs) |
| --- | --- | --- |
| Insert of 1 row | 280 (277 to 323) | 308 (290 to 348) |
| Insert of 100 rows | 1,053 (1,021 to 1,072) | 1,620 (1,517 to 1,802) |
| Update of 100 rows | 846 (820 to 876) | 1,473 (1,379 to 1,576) |
| Escrow update | 288 (272 to 298) | 273 (257 to 350) |

That is about 6 µs a row. 300,000 insertions into a published table on one node, alternating with 0.4.0, in seconds:

| Transactions | Writing, 0.4.0 | Writing, now | Decoding, 0.4.0 | Decoding, now |
| --- | --- | --- | --- | --- |
| 300 | 1.74 (1.63 to 1.86) | 2.27 (2.03 to 2.87) | 0.42 (0.35 to 0.90) | 0.49 (0.43 to 0.71) |
| 1 | 0.40 (0.36 to 0.46) | 0.77 (0.67 to 0.77) | 0.41 (0.40 to 0.41) | 0.78 (0.71 to 0.84) |

A transaction on published tables also becomes a bulk one after fewer rows, and a slot retains more bytes. A publication of all tables adds [3 to 12% to the shop's CPU time](../measurements/cost-of-fixes-after-0.4.0.md#with-a-publication).

## The upgrade

Nine nodes of 0.4.0 had an archive, a PostgreSQL subscriber, a whole slot and two sharded ones. Under 588 transactions each node was upgraded, the version was finalized during an open
transaction, and the table's key got a region column. The subscriber and a restore of the archive equalled the table, the slot had each insertion once, and no key was in both shards.
