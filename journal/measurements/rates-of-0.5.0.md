# Sustained rates of 0.5.0

80cd3773 ("new") alternated with 0.4.0 (5dae3ed3) on an idle 32-vCPU AMD EPYC virtual machine, by [the earlier method](rates-against-0.4.0.md#method) and with the new driver.
No operation failed, no answer was wrong, and `check shop` passed after every run. [That series](rates-against-0.4.0.md) held 4,700 at 38363e1d on another machine.

Each run started `five-regions`, warmed it for 10 s, and ran 3,000 a second for 30 s before the trials. It then did the same with `three-nodes`, at 1,500 for 10 s.
No trial started after 205 s, or 105 s in one region. A cell has the seconds until the miss, and the operation that was most often slow: local checkout (L), bounded-stale stock (S) or add to cart (C).

## Five regions on 15 cores

| Build, in order | 5,400 | 5,000 | 4,700 | 4,400 | 4,000 | CPU ms at 3,000; 5,000 | CPU time that the host withheld from both clusters, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 4 L | 9 S | 16 S | 34 S | Met | 3.49; 2.76 | 8.6 |
| New | 13 S | 20 S | Met | | | 3.04; 2.74 | 1.8 |
| 0.4.0 | 7 L | 12 S | 13 L | 55 S | 45 S | 3.42; 2.77 | 10.8 |
| New | 14 S | 24 S | 23 S | Met | | 3.06; 2.77 | 2.9 |
| 0.4.0 | 2 L | 14 S | 23 S | Met | | 3.51; 2.76 | 7.9 |
| New | 13 S | 19 L | 60 S | Met | | 3.22; 2.75 | 2.8 |

The medians are 4,400 and 4,000. The ranges touch, and the host withheld more from 0.4.0, so that is no clear gain. All misses but one were worst in us-east.

## One region on 6 cores

| Build, in order | 3,300 | 3,000 | 2,700 | 2,400 | CPU ms at 1,500; in the last trial |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1 L | 15 L | Met | | 1.89; 1.82 |
| New | 18 L | 14 L | Met | | 1.82; 1.79 |
| 0.4.0 | 1 L | 5 L | 14 L | Met | 1.88; 1.81 |
| New | 12 L | 60 L, with 1.1% slow | | | 1.74; 1.70 |
| 0.4.0 | 1 C | 7 L | Met | | 1.84; 1.72 |
| New | 33 L | 15 L | 11 L | 32 L | 1.79; 2.17 |

The new build lasts longer at rates that it cannot hold, so two of its runs ran out of time. In the last one, CPU time per checkout rose from 1.6 to 2.2 ms over the trials, and it missed 2,400, which is worse than any run of 0.4.0. The cause was not examined.

So f8bf198f then alternated with 0.4.0 on another machine, with one trial of 2,700 on each new cluster, after 6 s at 1,500. All six met the objective, and the host withheld under 0.5 s from each.
That does not explain the miss, which came after a minute at higher rates.

| Build | p99 of local checkouts, ms | CPU ms per checkout |
| --- | --- | --- |
| 0.4.0 | 18.5, 20.2, 18.6 | 1.67, 1.74, 1.75 |
| f8bf198f | 17.3, 24.1, 17.5 | 1.70, 1.83, 1.71 |
