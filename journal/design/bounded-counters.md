# Deferring a hold from a bound on its counter

## Problem

A temporary build counted the calls of a checkout and its 12 queries on nine nodes with zones, at 1,400 a second. The nodes made 37 writes to each other per checkout.

| Call to another node | Per checkout | Median, ms |
| --- | --- | --- |
| A query, at the leader; at a follower; refused by that follower | 2.4; 2.7; 0.5 | 0.4; 0.25; 0.26 |
| The cart and its stock | 1.9 | 0.3 to 0.5 |
| An `UPDATE` reads its row at a follower; is refused there; takes a real hold | 0.9; 0.2; 1.0 | 0.24; 0.25; 0.5 |
| The locks of the order's key and of the cart | 1.6 | 1.2 |
| Prepares, over half of them for carts | 4.7 | 6.5 |
| Reports of a commit (S27) | 0.5 | 1.3 |

So [deferred holds](deferred-holds.md) had not removed the calls of the `UPDATE`s. Each still made one, and two on a hot row, which always has a write in flight.
Where no replica is near, that is a third of a checkout's serial round trips, although the block has just read those rows.

## Design

The earlier read could not decide a deferral, because it had not named the counter. Naming it would send every cart with a best seller to the leader, to wait for prepares.
But the deferral needs only a bound. The replica now sums the increments that its answer may lack or reflect too early, and returns that **deviation** beside the row.
The statement that reads a row learns from the first later update which columns to ask for. The update's own read uses the same request, so hot rows are deferred in every shop.

**The bound covers every commit that was acknowledged before the transaction began.** By Lemma 1 of [follower reads](follower-reads.md#proof), a holder of a lease has the prepare of each,
and a leader has it too. That write is in an unapplied entry, is an intent or is a version. The deviation counts the first two, and all versions above the lower of the read's timestamp
and the transaction's floor. The row includes the others. Global intents are not counted, so their row is unbounded unless the global log is closed through the snapshot, above every acknowledged global commit.
Serializability never depended on the bound: the prepare takes the hold and checks its conditions (S7).

**What a client can notice.** Let another transaction empty the row after the block's read and before its `UPDATE`. The `UPDATE` used to report 0 rows. It now reports 1, which is true at the snapshot,
and the `COMMIT` fails with `40001`, as it already did if the row was emptied just after the `UPDATE`. PostgreSQL fails that `UPDATE` with `40001`. To keep this rare, the earlier read
serves only in a block's first 250 ms, which covers a checkout on overloaded machines. It does not serve after an exact lock, whose previous holder the update must follow.

Until cluster version 6 is active, no hold is deferred.

## Results

[Rotations](tail-latency.md#method) of 25 s on an otherwise idle 32-core machine. Each cell is without and with the change. Latencies are those at the gateway.

| Setup and rate | The host withheld | Writes between nodes | CPU per checkout, ms | Checkout p50, ms | p99 | Over 25 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `nine-nodes-zones 2100` | 0.1 s | 33.5, 30.4 | 3.43, 3.27 | 15.8, 13.3 | 27.3, 21.4 | 2.3%, 0.1% |
| | 1.6 s | 32.5, 28.7 | 3.40, 3.23 | 17.2, 14.7 | 55.1, 32.7 | 13%, 3.9% |
| | 73 s | 12.3, 11.7 | Overloaded | | | 93%, 93% |
| `five-regions-zones 3900` | 0.6 s | 12.5, 12.0 | 3.30, 3.21 | 12.3, 11.8 | 23.5, 20.4 | 0.4%, 0.3% |
| | 11 s | 12.0, 11.7 | 3.41, 3.37 | 15.4, 14.4 | 42.6, 34.7 | 11%, 5.9% |
| | 5.7 s | 11.9, 11.1 | 3.53, 3.46 | 16.9, 16.3 | 54.6, 104 | 19%, 19% |

On nine nodes the `UPDATE`s' calls fell from 2.2 per checkout to 0.02. The bound alone, without the earlier read, leaves 1.8. With three nodes in a region the follower is the gateway itself, so only
0.35 real holds disappear. In the overloaded run, blocks outlasted the 250 ms and followers had no lease, so 1.35 real holds remained.

Deferring on hot rows could fail buyers as a row sells out. `workload contention` had no retry with 300 local buyers of 8,000 or 20,000 units (12 runs), nor with 30 local and 600 remote ones (3 runs).
Those ran on shared cores, where its rate varied too much to compare. A sell-out by blocks that read the row first ran only as part of the shop's mix.

## Not built

| Option | Reason |
| --- | --- |
| Not waiting for the lock of the order's key, or of the `DELETE` | Applications use both to exclude a concurrent request before they act outside the database. A failure at `COMMIT` is too late for that |
| The `INSERT` also takes the locks of the `DELETE`, which are in the same group | An idle block would lock rows that it has only read |
| Outcome notices that wait for the next frame to their node | They are 1.4 of the 37 writes. A gateway sends to one leader only every 3 ms, for which queries of the rows would wait |
| One call for the prepares of a node's groups | They already share one write, one batch and one sync |
