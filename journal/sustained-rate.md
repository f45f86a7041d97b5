# The rate that holds for 60 s

## Problem

Release 0.2.0 reported rates from 4 s trials. Those mostly leave out garbage collections, compactions and the change of best sellers
every 30 s. So a reported rate must hold for 60 s. Below, four rates were ruled out only after 47 s or more in the second series alone.

`workload benchmark` steers with short trials and then descends, which takes many minutes. `test/benchmark/sustained-rate.sh` runs only
60 s trials from a given rate, and ends each once it cannot pass.

## Method

An otherwise idle 32-core virtual machine, a different one for each series. **Two clusters ran at once**, on disjoint cores and one disk.
0.2.0 (a587e91) and the new build alternated three times, each on 400,000 newly loaded Zipf products, with the new driver and clients on all
nodes. No trial started after about 130 s, so some searches ended without a miss or without a pass. The start delay's p99 was at most 1.2 ms
in every passing trial. No answer was wrong. The tables list every trial in order, with passes in bold.

## First series: bebca78, with 8 s of warm-up

| Build | CPU time withheld by the host, s | One region, 6 cores | Five regions, 15 cores |
| --- | --- | --- | --- |
| 0.2.0 | 368 | 1,500, 1,316, 1,154, 1,079, 946, 830, 776, 725 | 1,700, 1,491, 1,308, 1,147, 1,072, 1,002 |
| New | 63 | 2,500, 2,193, 1,924, 1,688, 1,481, **1,299** | 3,200, 2,807, 2,462, **2,301** |
| 0.2.0 | 10 | **825**, **882** | **936**, **1,001** |
| New | 2 | 1,389, 1,218, **1,068** | 2,462, **2,160** |
| 0.2.0 | 22 | **943**, **1,009** | **1,071**, **1,145** |
| New | 3 | 1,375, 1,206, **1,127** | 2,311, **2,027** |

This gives no ratio, because of two mistakes.

- Each search began near the previous result. The disturbed first run therefore left 0.2.0 below its limit in both others.
- The warm-up was too short. The new build's first trials failed within 3 s, with a write p99 of 135 ms or more, even near rates that held
  in other runs. We suspect the [prefaulting](background-work.md) that starts when a node first becomes busy, and did not confirm it.
  0.2.0 passed its first trials, at lower rates.

Fifteen idle nodes used 0.63, 0.59 and 0.55 cores in consecutive 3 s samples, against 0.65, 0.63 and 0.59 for 0.2.0 beside them: no clear gain.
This build shipped closed timestamps to readers every 10 ms. The interval is 5 ms again, which costs five regions more CPU.

## Second series: 3d67960, with 24 s of warm-up

One region on 6 cores for each design. The host withheld under 1 s in each run.

| Build | `standard` | Its CPU ms and KB per checkout | `marketplace` |
| --- | --- | --- | --- |
| 0.2.0 | **1,600**, **1,712** | 2.71, 87 | The load failed |
| New | 2,800, 2,617, 2,296, **2,146** | 1.75, 21 | 1,750, 1,535, 1,435, 1,341, 1,253 |
| 0.2.0 | **1,951**, 2,087 | 2.53, 84 | The load failed |
| New | 2,296, **2,146** | 1.79, 22 | 1,225, 1,145, 1,070 |
| 0.2.0 | **2,087**, 2,233 | 2.37, 85 | The load failed |
| New | **2,296**, 2,456 | 1.73, 20 | 1,225, 1,145, 1,070 |

**The medians differ by a factor of 1.1, and the goal of 2 is missed.** The comparison favours 0.2.0 by an unknown amount: its `COPY` into
`marketplace` ended with `40P01` after about a minute, so its `standard` cluster then ran alone, while the new build's always had a busy
neighbour. [That can matter much](one-region-bottleneck.md), and may be why the first series' rates are half of these.

At its limit the new build uses under 4 of its 6 cores, and 0.2.0 nearly 5. The local checkout alone misses first, with reads at 3.4 to 3.7 ms.
So the saved CPU time did not become rate. On `marketplace`, the lowest rates missed only by the order history, at 5.6 to 6.3 ms.

## Not measured

One cluster alone on the machine, the limit of 0.2.0 in five regions, PostgreSQL, uniform products, leader routing, TLS, delays between zones,
and 10 minutes on the full catalog.
