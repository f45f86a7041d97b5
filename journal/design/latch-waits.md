# Requests that wait for a replica's latch

## Problem

A worker that met a held latch spun for up to 0.3 ms, and then blocked with all of its loop's tasks behind it. At the peak on 48 machines, spinning took 3.0% of the samples.
At half of that rate, four fifths of the spinning was in requests. On one overloaded node with 12 cores it took 20.5%.

## Design

A request now calls `Latch.WaitForWriters` first. That spins for 0.5 µs, and then parks the task until the next release, at most four times. It takes nothing, so the protocol of the latch is unchanged,
and no task that waits in a queue ever keeps others out.

Only the start of a request parks. Elsewhere the caller may hold a mutex, on which the next task would block its worker until the watchdog replaces that.

## Measurements

[Rotations](tail-latency.md#method) of 300 ms, on reserved cores of a busy machine, with 50,000 Zipf products. Each row is one run, with 9 to 27 s for each variant and no limit on the parks.
Figures are changes of the mean CPU time against spinning alone, and in brackets those of the product pages over 2.5 ms. The noise of the CPU time is about 1%.

| Cluster, checkouts a second | Park after 50 µs | 15 µs | 3 µs | **0.5 µs** |
| --- | --- | --- | --- | --- |
| Three nodes on 11 cores, 3,600 | +0.3% (0%) | -1.5% (-3%) | -2.8% (0%) | |
| One node on 11 cores, 4,200 | | +1.2% (-4%) | -4.0% (-21%) | |
| The same | | | -1.0% (-16%) | **-3.2% (-26%)** |
| One node on 5 cores that other work saturated, 1,400 | | | -0.2% (-2%) | **-1.4% (-3%)** |
| Five regions on 12 cores, 2,800 | | | | **0.0% (-1%)** |

**Wrong guess:** we expected the best spin to outlast one request's step, about 15 µs.

## What it does not change

**A saturated node commits no more.** One node on 12 cores, offered 5,200 a second, committed 3,913 before and 3,946 after, at 2.18 and 2.22 ms each (single runs of 12 s).
Spinning fell from 20.5 to 10.5% of the samples, but parking, prefetching again and the loop's mutex took that time. The limit is the exclusive steps of the shop's two groups.

Not built: the holder could run the steps of the parked tasks, with the lock table in its cache. That would shorten those steps, but only nodes with over about eight workers reach their limit.
