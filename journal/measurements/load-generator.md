# The load generator

## Problem

The driver shares a machine with the servers, must not hide queueing, and must check every answer at up to 325,000 operations a second.

## Checking in constant memory

A full history of a 10-minute run would have 195 million operations. Instead the shop has only values that grow: a product's price
version, and the units sold from a stock row. Three integers per row (acknowledged, floor, ceiling) bound every correct answer, with a
few atomic operations per value. Prices are a function of the version, so a wrong price needs no state. Bounded-stale reads need the
past, so sales are also kept for 25 s. Anomalies that involve several rows are left to the history workload.

## Sessions instead of independent streams

A checkout needs a full cart. Independent Poisson streams of adds and checkouts would need a large buffer of prepared carts. Instead a
shopper's arrival fixes the times of all steps up to the checkout. Each kind of step is still an open-loop stream.

## CPU cost

Driver CPU per checkout and its 12 queries, at 1,000 checkouts a second against PostgreSQL 15. Each is one 3 s run on a shared
32-core machine whose load average rose from 10 to 26.

| GOMAXPROCS | 1 | 2 | 4 | 32 |
| --- | --- | --- | --- | --- |
| CPU, ms | 0.96 | 1.45 | 1.91 | 2.38 |
| Product page p99, ms | 22.0 | 3.8 | 4.2 | 4.1 |

In a profile with 32 processors, Go's scheduler took 43% (mostly futex wake-ups), socket writes 30%, reads 7% and stack growth 4%. So
the driver lowers GOMAXPROCS to what its rate needs, at least 3. Against 15 regionsql nodes at 800 checkouts a second, alternating runs
gave 1.15 and 0.96 ms with 3 processors, and 1.42 and 1.10 ms with 32 (load average up to 86). The remainder is mostly the kernel's cost
of 21 round trips. A hand-written epoll loop was not tried.

Arrivals are paced by a periodic 250 µs timerfd, because Go's timers fire about 1 ms late in an idle process.

## Mistakes found by running it

- Sessions that were overdue at the end of a run were dropped unrecorded, and checkouts were counted by scheduled time. An overloaded
  run lost its worst samples. Overdue sessions now finish, and goodput counts completions inside the interval.
- With fixed pools, killing the global leader gave product pages in three other regions a p99 of 0.6 to 0.9 s. A few blocked reads can
  hold every connection, so that figure could not be attributed to the cluster. Pools now grow after a 10 ms wait.
- The first reported violation was the checker's. Price changes timed out in a cut-off primary region, and one became visible after
  the next run had read its baseline. Scenarios now heal, wait, and compare every row while the checker that knows of the writes in
  doubt still exists.
- On a busy machine the driver started operations 10 to 60 ms late at p99, more than the whole 5 ms objective. The report now shows that delay.
- With other jobs holding the load average at 60 to 100, runs at 1,050 checkouts a second sometimes collapsed, with start delays of up to
  11 s. In one, the driver's threads ran for 12 s and waited on run queues for 47 s. A session of its own (`setsid`), 12 processors, and
  cores apart from the nodes each still collapsed at least once. Logins would add to such a driver's work, so a pool does not grow
  after a late wake-up.

## Cheaper and more punctual

A profile with the kernel, at 1,000 checkouts a second and one processor: `sendto` 28%, going idle 26%, `recvfrom` 5%, stack growth 4%,
allocation 1%, checks and histograms under 2%. The runtime's monitor thread, which each read of the timerfd woke, accounted for 19%. So an
event loop has little left to save, and none was built. The timerfd is now read with a raw system call, goroutines are reused, and 256 MiB of
untouched heap makes collections rare. These were not measured separately, except that the heap made no clear difference.

Three nodes on 10 cores and the driver on 22 others, otherwise idle, 4 s runs. Driver CPU per checkout / start delay p99, in ms:

| Checkouts/s | Before (3, 5 and 9 processors) | After (2, 2 and 4 processors) | After (8 processors) |
| --- | --- | --- | --- |
| 1,200 | 1.22 / 0.6 | 0.88 / 0.6 | 1.40 / 0.5 |
| 2,300, two runs | 1.08, 1.06 / 1.4, 1.3 | 0.68, 0.64 / **8.1, 9.2** | 1.09, 1.13 / 0.6, 0.6 |
| 4,000 | 1.06 / 2.9 | 0.71 / 0.7 | 1.00 / 1.4 |

Most of the saving is the processor count, and the middle column went too far: on a busy development machine its delay was hidden
by noise. The count is now 3, 5 and 7 at these rates, which was not measured on an idle machine. The threads also request a 100 µs
scheduler slice, so that they preempt a node on a shared core; that too is unmeasured.

A driver that lacked CPU time collapsed. Its late scheduler never parked, and the runtime polls the network only when it has nothing to
run, or every 10 ms. Each dropped arrival also cost two timers. With one processor and 112,000 arrivals a second, parking on each tick
and one sweep per pool cut the start delay from 3.8-4.4 s to 0.16-0.18 s, and tripled the commits (two runs each).
