# What tolerating partial failures costs

## Method

Two measurements of the shop on 15 nodes, on 8 cores that they shared with the driver. At these low rates a checkout takes 7 to 9 ms of server CPU,
so periodic work weighs more than on a busy cluster.

- **Removal.** A temporary build switched one mechanism off. Each mechanism had its own virtual machine, and five alternating pairs of
  `workload run shop --rate 600 --duration 12s` on 10,000 products. Latencies are medians from us-east.
- **Profile.** The share of its functions in the CPU profiles of all nodes, for 20 s at `--rate 400`. That omits the wake-ups and reads that its messages cause.

## Result

| Mechanism | CPU per checkout in ms, with / without | Cross-region checkout, ms | Price change, ms | Profile |
| --- | --- | --- | --- | --- |
| Nine global voters instead of five | 7.1 to 7.6 / 6.5 to 7.6 | 400 to 424 / 397 to 441 | 535 to 544 / 535 to 558 | Not separable |
| Slow-leader probes and loss counters | 6.8 to 7.7 / 7.0 to 7.6 | 385 to 402 / 385 to 396 | 530 to 535 / 531 to 534 | 1.1%, with all replies to heartbeats |
| Relays and keepalives | 7.9 to 12.7 / 8.3 to 14.6 | 406 / 402 † | 539 / 539 † | 0.4% |
| Disk and memory checks | 7.5 to 8.2 / 7.4 to 8.3 | 414 / 399 † | 539 / 535 † | 0.1% |
| Health diagnosis | Not evaluated: a run failed most operations | | | Under 0.1% |
| Catch-up pacing and standby connections | Not removed | | | Under 0.1% |

† The best run. On these machines about half of all runs, with or without the mechanism, fell seconds behind. The driver was starved too,
probably by the prefaulting of each node's heap, which has since changed.

By medians nine voters cost 1.4% of the CPU. That, like every other difference, is within the spread of the runs. None of the mechanisms adds a
message to the path of a commit.
