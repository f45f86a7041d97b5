# The baseline

Commit `53d397a731bb072dd1e8a419b217c3f2720d574d`, tagged `baseline`, is the first that we checked end to end. Later work is measured against it.

## The quick run

An otherwise idle 32-vCPU AMD EPYC virtual machine; `sim start` (15 nodes), `workload init shop` (400,000 products), then
`workload run shop`, Zipf. Three runs; each figure is the worst region's. No answer was wrong.

| Offered | Local checkout p99, ms | Local read p99, ms | Cross-region p99, ms | Server CPU per checkout, ms | Objective rows met, of 66 |
| --- | --- | --- | --- | --- | --- |
| 1,000/s for 60 s | 15.2, 10.9, 11.6 | 3.2, 2.0, 2.1 | 801, 617, 616 | 13.7, 12.1, 12.8 | 61, 64, 64 |
| 4,000/s for 15 s | 4,428, 229, 186 | 3,871, 109, 193 | 4,172, 946, 699 | 5.3, 5.2, 5.0 | 26, 29, 28 |

No run met the full objective, so the baseline's rate at the objective is **zero**. The rows that miss at any rate are
medians of reads of another region's stock; see [checkout-cpu.md](../design/checkout-cpu.md).

## Other checks

Single runs on a shared machine, with 40,000 products.

- A price and a stock row changed through us-east were read at once through ap-northeast, with `cross-region round trips: 0`
  (0.04 and 159 ms). A bounded-stale query reported a timestamp 87 ms old.
- Two clusters side by side at 300 checkouts a second: local checkout p50 and p99 in us-east were 6.1 and 12.1 ms with the default
  clocks, and 6.1 and 13.4 ms with `--max-clock-offset 500ms --clock-skew 200ms`.
- `workload run history --duration 20s` passed with 2,131 read-write transactions.
- After SIGKILL of all nodes under load and a restart, `workload check shop` found all 4,262 acknowledged orders, and the stock added up.

## Five regions, at commit 02eed41

Commit 02eed41 and the baseline alternated three times on an otherwise idle machine of the same type, each on a new default simulated
cluster with 400,000 Zipf products. The 15 nodes and the driver of 02eed41 shared all 32 cores.

```sh
regionsql sim start --dir cluster
regionsql workload init shop --cluster cluster/cluster.json; sync; sleep 10
regionsql workload run shop --cluster cluster/cluster.json --duration 20s --rate 1000  # then 2000, 3000 and 4000
# Saturation, after `taskset -apc 0-23 PID` for every node:
regionsql workload run shop --cluster cluster/cluster.json --duration 10s --rate 12000 --connections 200 --pool-timeout 50ms
```

Each cell has runs 1, 2 and 3. Latencies are the worst region's p99 in ms.

| Rate | Commit | Rows met, of 66 | Local checkout (25) | Local reads (5) | Cross-region checkout (750) | Server CPU ms per checkout | Driver's start delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 02eed41 | 64, **66**, 65 | 11.0, 11.1, 11.5 | 3.8, 3.3, 3.3 | 1056, 596, 957 | 11.73, 10.30, 10.28 | 0.7, 0.6, 0.6 |
| 1,000 | Baseline | 62, 62, 63 | 12.7, 11.1, 10.4 | 2.6, 2.8, 1.9 | 961, 846, 1001 | 13.39, 13.29, 11.79 | 0.7, 0.7, 0.6 |
| 2,000 | 02eed41 | **66, 66, 66** | 14.6, 11.7, 13.0 | 3.9, 3.3, 3.5 | 597, 594, 595 | 7.63, 7.59, 7.50 | 1.5, 0.7, 1.1 |
| 2,000 | Baseline | 56, 59, 63 | 28.0, 27.4, 18.0 | 5.9, 5.0, 4.4 | 929, 849, 752 | 8.66, 8.94, 8.71 | 1.9, 1.6, 1.2 |
| 3,000 | 02eed41 | 65, **66, 66** | 21.1, 17.4, 18.1 | 5.1, 4.2, 4.4 | 601, 600, 600 | 5.81, 5.74, 5.69 | 2.2, 1.6, 1.8 |
| 3,000 | Baseline | 39, 46, 47 | 70.8, 112, 76.0 | 13.9, 16.7, 13.4 | 670, 622, 622 | 6.21, 6.46, 6.37 | 2.9, 2.4, 2.2 |
| 4,000 | 02eed41 | 44, 43, 57 | 29.2, 40.5, 24.6 | 7.3, 83.3, 6.4 | 966, 609, 608 | 4.82, 4.80, 4.72 | 3.0, 3.4, 2.7 |
| 4,000 | Baseline | 20, 25, 29 | 2763, 1647, 495 | 2458, 1141, 491 | 3109, 2198, 947 | 5.09, 5.06, 5.18 | 10.2, 4.6, 3.8 |

Every check passed, and no operation failed at these rates.

- **The highest of these rates that met the whole objective was 2,000, 3,000 and 3,000 a second.** The baseline met it at none.
- **At 1,000/s, 02eed41 missed in two runs**, by the cross-region checkouts of ap-northeast and once of sa-east. Those rows have about
  300 and 200 samples, so three or four slow checkouts decide the p99, and this rate was the first after loading. The cause was not
  established. Local reads at this rate were slower than the baseline's in every run.
- At saturation 02eed41 committed 7,239, 7,222 and 7,684 checkouts a second (2.98, 2.95 and 2.79 ms of server CPU each), and the baseline
  5,429, 6,181 and 5,968 (3.71, 3.42 and 3.55 ms): a ratio of medians of 1.21. The start delay was 10 to 43 ms, so the driver may have
  limited both.
- The virtual CPUs waited for the host for 30 s in total during the baseline's run 1, and for 3 to 12 s in the other runs.

## One region, at commit a0c4eb5

Commit a0c4eb5 and the baseline alternated three times, each time on three new nodes with 400,000 products. The driver of a0c4eb5 drove both.

```sh
echo '{"primary_region":"us-east","regions":["us-east"]}' > topology.json
taskset -c 0-9 regionsql sim start --dir cluster --topology topology.json --processors-per-node 7
taskset -c 10-31 regionsql workload init shop --cluster cluster/cluster.json; sync; sleep 5
run="taskset -c 10-31 regionsql workload run shop --cluster cluster/cluster.json --duration 4s --warmup 2s"
$run --rate 10000 --connections 240 --pool-timeout 50ms
$run --search --rate 3000  # 1400 for the baseline; then both commands with --uniform
```

| Measurement | Products | a0c4eb5, checkouts/s | Baseline, checkouts/s | Ratio of medians | Median server CPU ms per checkout: a0c4eb5, baseline |
| --- | --- | --- | --- | --- | --- |
| At the objective | Zipf | 2,810, 3,204, 2,310 | 1,495, 1,312, 1,596 | 1.88 | 2.79, 4.34 |
| At the objective | Uniform | 3,899, 3,899, 3,652 | 1,312, 1,400, 1,596 | 2.79 | 2.20, 4.67 |
| At saturation | Zipf | 4,518, 4,331, 4,293 | 2,418, 2,502, 2,716 | 1.73 | 2.11, 2.61 |
| At saturation | Uniform | 4,711, 4,829, 4,256 | 2,608, 2,424, 2,735 | 1.81 | 1.96, 2.50 |

Every check passed. The start delay's p99 was at most 1.0 ms in the searches and 2.0 ms at saturation.

- The pool size at saturation was not tuned. With it the baseline used only 6.5 of the 10 cores, and a0c4eb5 9.2. So more of that gain
  is utilization than CPU cost, which fell by about 20%.
- The uniform rate at the objective is 25% above that in [postgresql-comparison.md](postgresql-comparison.md). The commit, the virtual
  machine and the procedure differ, and the cause was not isolated, so it cannot be compared with PostgreSQL's rates there.

## Five regions, earlier, at commit a402f13

Commit a402f13 and the baseline alternated three times, each on a new default simulated cluster: 15 nodes, 0.1% packet loss and 400,000
products. The nodes and the driver of a402f13 shared all 32 cores.

```sh
regionsql sim start --dir cluster
regionsql workload init shop --cluster cluster/cluster.json
regionsql workload run shop --cluster cluster/cluster.json --json --rate 1000 --duration 60s  # then 2000 and 4000 for 15s
```

Each cell has runs 1, 2 and 3. Latencies are the worst region's p99 in ms. Local reads is the worst of product page, category page,
view cart, order history and bounded-stale stock.

| Rate | System | Local checkout (25) | Local reads (5) | Cross-region checkout (750) | Server CPU ms per checkout | Rows missed, of 66 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | regionsql | 11.9, 13.4, 11.5 | 3.4, 3.7, 3.3 | 597, 600, 601 | 13.5, 13.8, 13.4 | 1, 1, 1 |
| 1,000 | Baseline | 17.3, 11.1, 11.2 | 3.7, 2.1, 2.3 | 913, 617, 617 | 13.4, 13.4, 13.3 | 5, 4, 3 |
| 2,000 | regionsql | 27.1, 21.1, 16.8 | 5.7, 5.4, 4.1 | 603, 603, 600 | 8.8, 8.7, 8.6 | 5, 2, 1 |
| 2,000 | Baseline | 32.0, 20.8, 28.3 | 7.5, 4.7, 6.7 | 632, 822, 799 | 8.8, 8.6, 8.9 | 24, 5, 15 |
| 4,000 | regionsql | 119, 73, 80 | 22, 16, 14 | 622, 850, 617 | 5.1, 4.9, 5.0 | 33, 35, 33 |
| 4,000 | Baseline | 166, 110, 230 | 38, 25, 113 | 662, 638, 653 | 5.1, 5.1, 5.0 | 39, 37, 40 |

No operation failed, every check passed, and no sampled read needed a cross-region round trip. At 4,000/s regionsql committed 3,943 to
3,974 checkouts a second.

- **No run met the whole objective.** One row of fresh reads of another region's stock missed in every run of regionsql, with a p99 of
  231 to 233 ms; at 1,000/s it was the only miss. The saved output does not say which pair of regions it was, or whether its median or
  its p99 missed. The baseline missed three or four such rows at 1,000/s.
- At 2,000/s the other misses were bounded-stale stock in runs 1 and 2, and local checkout, product page and order history in run 1,
  each in one region. At 4,000/s local checkouts and local reads missed in every region; the driver's start delay had a p99 of about
  5 ms, so the machine was short of CPU.
- **Server CPU did not improve over the baseline here**, although it did in one region. The nodes used about 13.5 cores at 1,000/s and 20
  at 4,000/s, so most of their CPU time does not depend on the rate. Local reads at 1,000/s were slower than the baseline's in two runs.
- The virtual CPUs waited 79 s in total for the host during the baseline's run 1, against 6 to 22 s in the other runs, which probably
  inflates that run's latencies.
