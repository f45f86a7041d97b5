# What the bug fixes cost the shop

e00228e against 8e97adb, in three alternating runs each on a 32-vCPU AMD EPYC machine: nine nodes in three regions, 50,000 products, and
`workload run shop --rate 1920 --duration 20s --warmup 4s`. Latencies are those of us-east. Every run passed the shop's checks.

| | e00228e | 8e97adb |
| --- | --- | --- |
| Server CPU per checkout, ms | 4.77, 3.53, 3.38 | 4.17, 3.44, 3.47 |
| p99 of local checkouts, ms | 2,628, 18.8, 15.8 | 74.9, 15.9, 16.5 |
| Slowest local checkout, ms | 2,762, 29.5, 24.2 | 207, 54.4, 71.8 |
| p99 of cross-region checkouts, ms | 2,953, 348, 327 | 398, 328, 328 |
| Retries by clients, of about 38,000 checkouts | 3, 1, 1 | 11, 5, 13 |
| CPU time that the host withheld, s | 222, 37, 0.6 | 176, 0.6, 0.7 |

The first pair was short of CPU. In the three undisturbed runs the fixes cost 2 to 3% of CPU, which is within the spread of the runs. Retries and the slowest checkout
rose in every comparable pair; their cause was not established. The highest rate was not measured, and this shop has no `FOR UPDATE`, whose
[cost on hot rows](locks-dropped-with-hold.md) is larger.
