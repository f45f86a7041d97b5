# Tests on separate machines

## The machines

Virtual machines with AMD EPYC processors, 4 GiB of memory a core and Linux with BBR. Between regions they had the round trips of the
default topology and 0.1% loss each way. They are noisy, and they differ from a data centre in ways that dominate every speed below:

- A round trip inside a region takes 2.2 ms when idle, also from a client to its node. A product page needs two, so the 5 ms objective
  cannot be met at any rate.
- Traffic passes through a single-threaded tunnel on each machine. Under load it took 0.4 to 0.9 of a core, and round trips grew to 4 to 29 ms.
- The hypervisor took up to a third of a machine's processor time.

Server CPU is the time of the `regionsql start` processes, without the tunnel. Figures are single runs unless stated.

## Power loss

15 nodes of 2 cores with certificates, 100,000 products, and a driver in each region:

```sh
regionsql workload run shop --cluster cluster.json --rate 800 --duration 110s --region REGION --start-at TIME
regionsql workload run history --cluster cluster.json --clients 6 --duration 120s
regionsql workload check shop --cluster cluster.json --log-dir all-logs
```

A power loss kills the process and drops its unsynced writes. Each run cut three nodes in different regions (the global leader
among them), then the three nodes of the primary region within a second, then all 15 at once, twice. Nodes restarted 3 to 7 s later.

| Run | Clocks | Acknowledged orders checked | Lost | History | Answers during the run |
| --- | --- | --- | --- | --- | --- |
| 1 | As the machines started: up to 88 ms apart | 80,952 | 0 | Passed | **6 stale stock reads** |
| 2 | Set to within 18 ms either way | 278,108, with those of run 1 and of the TLS runs | 0 | Passed | All correct |

Two more runs had only the history workload, and passed.

The stale reads that the report lists came from one gateway, whose neighbour's clock was 76 ms ahead, with E = 50 ms. One preceded the
first fault. So the bound was broken, but no node stopped or logged anything: only one peer could prove the offset. The monitor now
stops such a node ([clock-monitor.md](clock-monitor.md)); a unit test covers that, and run 2 does not, since its clocks were within the bound.

The history workload ran from one machine. Its availability probe has a timeout of 1 s, too short to connect and prepare from 160 ms
away, so it measured no availability for ap-northeast.

## TLS

The same cluster, restarted alternately with `--insecure` and `--certs-dir`; 800 checkouts a second for 20 s.

| | Server cores, three runs | Local checkout p50 in us-east, ms |
| --- | --- | --- |
| Without TLS | 7.30, 7.22, 7.20 | 106, 83, 111 |
| With TLS between nodes and to clients | 7.60, 7.35, 7.52 | 130, 133, 105 |

TLS costs 3.5% of the server CPU (1.8 to 4.4% by pair). At this low rate a checkout costs 9 ms, so the share may be higher on a busy cluster.

## The deployment guide

It worked as written from the release archive, on three machines in three regions instead of nine. They run no systemd, so the unit was only
checked by `systemd-analyze verify`, and its command was run directly as the user `regionsql`.

## The peak: missed

No run held 25,000 checkouts a second, none lasted 10 minutes, and none met the latency objective. All had 4 million products, Zipf
draws and `--insecure`. `check shop` was not run on this cluster; the drivers' own checks found no wrong answer. From 40 nodes on,
20 drivers shared the load (`--shard-count`).

| Nodes | Offered | Committed | Measured for | Server cores | Local checkout p50 / p99, ms | Note |
| --- | --- | --- | --- | --- | --- | --- |
| 15 of 8 cores | 9,000 | 7,075 | 30 s | 50.5 | 55 / 202 in the best region | Three regions fell behind |
| 40, `GOMAXPROCS=4` | 14,000 | 12,232 | 30 s | 88.6 | 116 to 150 / 278 to 339 in four regions | us-east committed 2,513 of 4,200 |
| The same, after more moves | 14,000 | 14,080 | 40 s | 98.4 | 156 to 214 / 439 to 655 in four regions | us-east dropped 460,000 operations for lack of a connection |
| 300 | 25,000 | About 18,000 | First 45 s | | | Overloaded; us-east then fell further, see below |
| 300 | 12,000 | 11,482 | 160 s | 267 | 94 to 158 / 577 to 967 outside the cut | With faults; the offered rate outside them |

A checkout cost about 7 ms on 15 and on 40 nodes. In the leaders' profiles point reads of the store took 17 to 24% and system calls 13 to 19%.

| Problem | Change | Effect |
| --- | --- | --- |
| Saturated machines never shed load, because the process had only 40% of the processors | Count the machine's idle time | Groups were divided within seconds |
| A copy made one commit per 256 rows: 8,000 to 20,000 rows a second | 1,024 rows | 25,000 to 47,000, but 14,000 on a saturated leader |
| That leader could shed nothing else for 135 s | Up to 8 pages per commit; other groups may move meanwhile | 39,000 on the same leader |
| Behind 60 gateways, 12 leaders filled their tunnels at 50% CPU | Shed from 40% when a node leads twice the mean | Not measured by itself |
| A guess: one goroutine serves a neighbour's connection | More connections under a backlog | None shown: 6,793 before and 7,075 after, with moves in between |

Placement does not settle near saturation: the last 300-node run logged 525 changes. Under that kind of load a hand-over refused all
writes to its span for up to 400 ms.

## Growth: 1.5 to 1.6 times, against a goal of 1.7

One region, 400,000 products, nodes of 2 cores. Three nodes committed 486 to 503 checkouts a second in four runs at or above their limit.
Three more nodes were started between runs, and took leaderships without a manual step. Six committed 685 in the first minute, then 727 to
795 in seven runs. The load was even (0.61 to 0.78 of a core each), but a checkout cost about 5 ms. These are throughputs, not rates within the objective.

## One node with 21 GB

4 cores, shared with the driver, 16 GiB of memory, `--single-node --cache-size 2GiB`. The shop compresses to under 1 GB, so the rest is
19.5 million rows of 1,000 random bytes, which the mix does not read.

| Measure | Result |
| --- | --- |
| SIGKILL to ready / to the first read, empty page cache | 566 / 694, 422 / 563 and 332 / 429 ms |
| Resident memory | 0.4 GiB after a restart, 3.5 GiB after the runs, 4.7 GiB after the load |
| Shop at 300 a second, twice | Objective met: checkout p99 12.3 and 13.4 ms, worst read p99 4.9 ms. `check shop` passed |
| Shop at 600 a second | Missed: checkout p99 93 ms, reads 19 ms |
| 2,000 uniform point reads a second of the large table (pgbench) | p50 0.76, p99 12, p99.9 23, maximum 170 ms |

The first attempt filled the disk: placement divided the group at 8 GiB, which copies rows on the same node. It now divides by size only when
the region has a spare node. It still does not check free space, and a bulk transaction in the span restarts a move.

## 300 nodes

The 40 nodes, plus 260 of 3 cores. Each region's stock had 111,120 manual splits. With 11 replicas that is 20,000 ranges per node on
average; they were concentrated on the older nodes, and not counted per node.

- The 260 joined in about 100 s. They then queued for the catalog at each region's two relays, and sa-east had 15 of 60 copies after
  2.5 minutes. With retries at random neighbours it had nearly all within 45 s.
- **The first run collapsed.** At 25,000 offered, the first node of each region was restarted within 25 s, three global voters among them. The
  global group then changed leaders for about 3 minutes, also after the load had ended. Each new leader missed heartbeats by the thousand.
  The likely cause is that every node with stalled relays subscribed to the leader. Now only five per region do. The same faults were not
  repeated, and these machines also delay first packets between peers, so the cause is not proven. [global-failover.md](global-failover.md) reproduces a collapse with another cause.
- After that change all 300 were restarted at once, and 291 had a current global log within about 25 s.
- At 12,000 offered, the global leader was killed for 18 s, and later eu-west was cut off for 20 s. No answer was wrong and the history
  passed. In each region's first driver, the worst 5 s outside the cut had 90% of the offered rate. The history's availability probes never
  committed in eu-west or sa-east; they ran from 140 and 180 ms away, and the cause was not examined.
- Before the faults the servers used 274 cores, 23 ms per checkout at 40 checkouts a second per node. The matching run on 15 nodes was not
  made. The nearest is the TLS baseline, 9 ms at 53 per node on a smaller catalog, which suggests about 40 to 50% of its efficiency; the goal is 80%.
- The global leader, which also had regional replicas and clients, used 1.9 cores, and its tunnel 0.9. It sent 12 MB/s to other nodes in 14,500 writes.

## Simulation and stress

At commit 27afd37, with `go test ./internal/faulttest -run Simulation -seeds 1 -seed N`. Seeds from 30000 also had
`-duration 2m -checkout-rate 10`. Of the seeds 20000 to 29999, 12 failed; of 30000 to 30167, 3.

| Failure | Seeds |
| --- | --- |
| Stock does not match the orders | 30088 |
| A transaction that later failed read a row whose columns disagree (all with the small bulk budget) | 20630, 20738, 20888, 27702, 28174, 30058 |
| Staleness bound exceeded | 30167 |
| Two regions committed no probe for 3.5 s | 23108 |
| Goroutines still blocked after shutdown | 21586, 22792, 24390, 28125, 29247, 29368 |

Twelve machines ran `regionsql sim stress --duration 10m --checkout-rate 30` with seeds 9100 to 9111. Seven runs passed: two with E = 5 ms, two
with 50 ms and three with 500 ms, 70 minutes of the intended 120. Five ended early because a restarted node found its port in use, and 9108 needed
a second start for the same reason. These machines' ephemeral ports overlap the simulator's.

### Causes

- **Disagreeing columns** were a server defect. A bulk transaction did not recheck its locked reads when its snapshot moved, so after
  losing its locks it saw two snapshots before its commit failed. It now asks the leaders; a test covers it.
- **The stock mismatch** recurred once in repeats of its seed, with logs. A client in the affected region gave up on a `COMMIT` about 0.5 s before the check
  ended, and the server finished that statement one lead plus E later. The check reads orders and then stock, so a commit
  between the two looks like missing stock. We attribute the failure to that, from the timing alone. A second pass, accepted only if it found
  further orders, was tried and reverted: it would hide stock that becomes visible before its order. The check needs one snapshot;
  [fault-simulation.md](fault-simulation.md) has the fix.
- **The 3.5 s outage** was diagnosed later, in the same entry.
- **The staleness report** was the checker's: it rejected a correct read from just before the run's restock. It now accepts that one
  value, within the same bound.
- **Blocked goroutines** were forwarded statements that ignored shutdown. The simulator now also avoids the ephemeral ports.

After these changes the 685 seeds that we ran from 40000 on passed, as did 30 repeats of the five short seeds with disagreeing columns.
The 10,000 seeds were not repeated.
