# Testing with faults

## Problem

The guarantees must hold under faults that real processes can only go through at about ten a minute.

## Design

One fault sequence and one set of checks run against two clusters: real processes, and production servers inside a
`testing/synctest` bubble with an in-memory network and disk. A seed with 20 virtual seconds of load costs about 3 s of CPU.

A fully deterministic simulator was rejected. It needs every goroutine, select and map iteration under its control,
Pebble's and the SQL client's included. The price is that a seed fixes the faults and the cluster but not the interleaving,
so a failure may need repeating.

Pebble limits the in-memory disk. It holds mutexes across some syncs, so only the log's syncs are given a latency. It also
retries a failed flush or compaction without a pause, which stopped virtual time until file creation was throttled.

## What it found

| Finding | Frequency | Fix |
| --- | --- | --- |
| A transaction whose locks had been evicted read an index entry from before a write and the row from after it. It could not commit, but its client saw a row that never existed. | 3 of 200 seeds | Locked reads are rechecked when the snapshot moves. |
| A bounded-stale query that followed a conflict reported a timestamp E in the future. | 6 of 200 | It reads at the clock. |
| A node that restarted with its clock an hour ahead kept waiting after the correction. | 2 of 400 | See clock-monitor.md. |
| The checker rejected a slow node's clock as the timestamp of a query with a bound below E. | 1 of 600 | The checker was wrong. It now accepts that timestamp only from a read that lags by nothing. |

## Large batches

Short seeds are `go test ./internal/tools/faults -run Simulation -seeds 1 -seed N`; long ones add `-duration 2m -checkout-rate 10`. A stress run is
`regionsql sim stress --duration 10m --checkout-rate 30` on three cores, four each with E of 5, 50 and 500 ms. The failures are explained below.

| Commit | First seed | Short seeds failed | Long seeds failed | Stress runs failed |
| --- | --- | --- | --- | --- |
| 62d16cf | 100000 | 0 of 9,742 | 1 of 150 | 4 of 12 |
| 479e47c, with the fixes and with duplicates | 300000 | 0 of 4,743 | 0 of 72 | 0 of 12 |

The second batch also passed 144 seeds each of `TestDirectCommitUnderFaults` and `TestIsolationDuringFullScans`.

## Stock that did not match the orders

Two long seeds reported a mismatch: 30088 too little stock, and 110024 too much, which looks like a lost update. 160 instrumented runs, half of
them of that seed, did not repeat it, and reading the commit and fold paths found nothing. In both logs a `COMMIT` whose client had given up
ended during the check. Two directed tests then reproduced both reports on the same commit, without any fault:

- The commit lands between the scan of the orders and that of the stock.
- Its timestamp has passed in the order's region but not yet on the slower clock of the stock's. Until the acknowledgement, that is allowed.

This shows that the checker could produce both reports from a correct database, not that the database was correct in those two runs.

| Option for the checker | Why not |
| --- | --- |
| One transaction for everything | One connection would fetch every order and 20 million stock rows across regions |
| An exported snapshot for parallel readers | Not supported, and a range move or a restarted replica would end it |
| A second pass | Hides stock that becomes visible before its order |
| Look the orders of unknown outcome up in the transaction that read the stock (chosen) | Orders never change, so each stock row is compared with the orders of its own snapshot |

## A cut that stalled the other regions

In seed 23108 both healthy regions stopped at the same instant, 0.7 s before the cut, for over 4 s. The first guess, a slow global election
without read leases, could not explain that start, and 50 repeats passed. The seed had begun to rebuild an index and killed the
gateway. Without that index, a retried query locks the whole table in every region, and then waited 5 s for the region that was cut off.
With the index dropped on purpose, 3 of 24 seeds stalled for 4.2 to 6.8 s.

That broke the promise for any transaction that holds a lock while it waits for such a region. It now releases its locks as soon as no voter
of the group is reachable, which is safe because a prepare takes them again. A delay before the release would add up along a queue of such
transactions.

## Logins after a long outage

4 of 12 stress runs on three cores did not recover within a minute after all nodes had been down. The servers were healthy. The driver's pools
had grown during the outage, and all their connections ran SCRAM at once, timed out together and started again. With two logins per node
and pool at a time, the longest outage under `--faults kill-all` fell from 85 s (one run) to 16 s (two runs).

## Duplicates

TCP delivers no byte twice, so the simulation repeats whole frames later in their connection. One-way messages reach their handlers again.
A repeated request would have run again too, a forwarded statement included, so the transport now drops a call id that does not increase.

## Not explained

One run of `-seed 8022 -duration 2m -checkout-rate 10` left 3 pending rounds and 12 lock owners on a leader a minute after
the clients had ended. The suspected cause is the simulation: the server could not see a hang-up on an in-memory connection,
so abandoned sessions stayed queued for locks, and the small memory budget of even seeds makes checkouts slow. In-memory
connections now report a hang-up. The cause was not confirmed.

## How much it can find

Twelve safety checks were removed, one at a time, and up to 25 seeds run against each. Nine removals were detected, eight
of them within 4 seeds. The leader lease (S3), the wait for a silent read-lease holder (S13) and the new leader's clock
wait (S3) were not.

The cause of the first two was the workload: soon after a fault every closed-loop client was waiting for a lock or an
unreachable leader, so nobody read from the stale node. With a reader pinned to each node, which gives up after 300 ms, and a writer of
uncontended global rows, they are detected at seeds 4 and 1. The clock wait is still detected only by its own test.
