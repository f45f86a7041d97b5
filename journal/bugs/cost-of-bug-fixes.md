# What the bug fixes cost the shop

Each comparison has three alternating runs of both commits on a 32-vCPU AMD EPYC machine, with 50,000 products. Latencies are those of us-east.
The highest rate was not measured.

## The plain shop

15 nodes in five regions, and `workload run shop --rate 1920 --duration 25s --warmup 5s`. Every run passed the shop's checks.

| | e00228e | 0fe8af2f |
| --- | --- | --- |
| Server CPU per checkout, ms | 5.19, 4.77, 4.85 | 4.80, 4.96, 4.98 |
| p99 of local checkouts, ms | 18.1, 16.8, 17.4 | 16.7, 17.9, 17.8 |
| Slowest local checkout, ms | 71.1, 24.5, 24.7 | 62.1, 65.7, 78.8 |
| p99 of cross-region checkouts, ms | 453, 452, 453 | 453, 453, 453 |
| Slowest product page, ms | 16.6, 12.6, 10.2 | 54.5, 55.0, 54.9 |
| Retries by clients, of about 47,500 checkouts | 4, 0, 2 | 23, 11, 22 |

The median CPU time rose by 2.3%, which is within the spread of the runs. Retries and the slowest requests rose; their cause was not established.
An earlier comparison with 8e97adb, on nine nodes in three regions, also gave 2 to 3% and more retries.

At `--rate 1000`, with all fixes:

| | e00228e | 5723a318 |
| --- | --- | --- |
| Server CPU per checkout, ms | 7.37, 6.62, 6.58 | 6.90, 6.67, 6.61 |
| p99 of local checkouts, ms | 21.7, 14.2, 15.1 | 14.4, 14.4, 14.8 |
| p99 of cross-region checkouts, ms | 454, 450, 449 | 450, 449, 452 |
| Retries by clients, of about 25,000 checkouts | 19, 7, 2 | 1, 0, 6 |

The medians of CPU time differ by under 1%. The host withheld 59 s of CPU time in the first run, and at most 8 s in the others.
A comparison of 02155c5a at `--rate 1920` is void: the host withheld 400 to 750 s in each run, and both commits failed operations.

## The mix with all shapes

The same cluster, with all nine `--shapes` and `--rate 2000 --duration 40s --warmup 10s`.

| | e00228e | e5694519 |
| --- | --- | --- |
| Checkouts committed per second | 1,526, 1,856, 1,944 | 1,548, 1,967, 1,956 |
| CPU time that the host withheld, s | 659, 424, 2 | 633, 3, 4 |
| Undisturbed runs: server CPU per checkout, ms | 4.71 | 4.87, 4.86 |
| Undisturbed runs: p99 of ordinary local checkouts, ms | 19.6 | 102, 174 |

No ordinary local checkout failed in the undisturbed runs, but their p99 now misses the objective of 25 ms. The likely cause is
[the locks that a stalled block keeps](blocks-waited-on-hot-rows.md).
