# Change feeds and subscriptions

## One path from the flush, without a second one from memory

The requirement was a lag of 1 s, and the first design read changes from the flush, 3.5 s behind. The proposed remedy was a second path that serves a current consumer from the versions
in memory. It would have needed a hand-over between the two paths in both directions, which is where CockroachDB and TiCDC have lost changes.

Instead the flush loop captures through the closed timestamp on each of its ticks, ahead of the flush itself, and appends to one log. A current consumer and a lagging one read the same blocks
with the same code. The price is that every voter stores the log while a feed exists.

The Raft log was no source: it has escrow deltas, intents that may abort and no old rows, and a read replica truncates it early.

## An LSN is a timestamp

No counter orders the commits of five regions, and one would cost each commit a round trip. So commits with equal timestamps merge into one transaction, and the difference of two LSNs is no size.

## A subscription runs SQL in a session

A direct writer of rows would have had to repeat defaults, generated columns, moves between regions, unique checks, triggers and online schema changes. The worker instead sends statements
over `unnest` through an ordinary session. Batches make up for the cost: each commit is global, because it has the progress row.

PostgreSQL copies each table from its own snapshot, and keeps a position for each until they converge. Here a child row may take its region from its parent, which must therefore exist. So the worker
first advances the copied tables to the snapshot of the new ones, and all tables share one position. The price is that no change is applied during a copy, and that tables are copied one at a time.
