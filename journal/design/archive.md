# Continuous backup

## The log or the change feed

The design of region loss had witnesses upload their logs. A restore would then need the state machines of the release that wrote them, and would replay moves.
The [change feed](../../internal/feed/stream.go) already yields final rows in commit order, across moves and bulk commits. So an archive is a feed with all indexes, and its files have only keys and rows.

## Rounds

Every 3 s the coordinator has each stream write its changes through one timestamp, writes the index, and confirms the feed. Independent streams would hide no outage, since the restorable period
is their minimum. The cost is that one unavailable region makes the others retain their changes too.

Beside 300 checkouts a second on three nodes, the lag was 0.3 to 3.1 s in six samples, and the servers' CPU time per checkout 6.07 ms without the archive and 6.11 ms with it. The p99 was 11.8 and 16.7 ms.
These are single runs on a busy machine, far below the highest rate. A restore of that run, with an index build, a move and a killed node, took 14 s and had the same sums.

## What a base must contain

A base that omitted unfinished work would lose the rows that it had written so far. So a base has the indexes and hidden columns of schema changes in progress, and waits for restores,
whose storage no descriptor names yet. The schema of the restored time then selects the indexes and the columns.

## Applying changes

Merging the changes into each file of the base would be idempotent, but every worker would read all changes of its region. So streams are sharded by key and applied after the base.
Then order matters, and a worker whose reply was lost could overwrite its successor's rows. A progress row in the stream's region prevents that, and is also the checkpoint.

## Gaps

A recovery can discard or import rows outside the feed, and the recovery of the global group can lose commits that the archive has. Both start a new chain.
Each chain has its own feed, so a former coordinator cannot drop and recreate the current one unnoticed.
