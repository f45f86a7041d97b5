# Scenarios of 0.5.0

The scenarios that [the previous series](scenarios-after-0.4.0.md) did not reach ran three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine.
[The performance page](../../docs/performance.md#scenarios) has the commands and each result. No run hung, crashed a node or had a wrong answer.

| Commit | Scenarios of one cluster in order, with seconds | CPU time that the host withheld, s |
| --- | --- | --- |
| cebd50dc | `pause-global-leader:10 kill-follower:8 pause-follower:8 packet-loss:10 cut-link:12 cut-link-one-way:12 kill-three-nodes:16 slow-leader-connection:12` | 4.9, 1.6, 2.3 |
| cebd50dc | `reprice:10 reprice-batches:10 reprice-small:16 table-rewrite:20 rolling-restart:20 rebalancing:20 overload:10` | 1.7, 3.1, 3.7 |
| cebd50dc | The sales of 200 or 5 units for 6 s each, `flash-sale-kill:8 flash-sale-isolate:10`; on a new cluster `slow-leader-store:100` | 8.6, 3.4, 3.4 |
| cebd50dc | The sales of deep stock for 6 s each; on a new cluster `scan-and-retention:60 load:48` | 4.5, 6.2, 3.2 |
| 2919b258 | The upgrade, 70 s; on a new cluster the expiry, 36 s | 2.9, 1.6, 2.3 |
| 2919b258 | The change feed, 15 s for each phase; on a new cluster `rebalancing:20 overload:10` | 2.7, 17.8, 2.9 |

The first row took 217 to 223 s. So the previous series, whose timeout was 185 s, probably lacked time, and did not hang.

## Restarted nodes had the driver's cores

A node that a scenario restarts is a child of the driver, and inherits its cores. It kept them for the rest of the series, so the cluster had more than 15 cores.
This also holds for the earlier series. `scenarios.sh` now pins the nodes again after each scenario; during `rolling-restart` they still have the driver's cores.

The two scenarios that had followed the restart of all of us-east were repeated. The commit and the machine also differ.

| | With us-east on the driver's cores | On 15 cores |
| --- | --- | --- |
| `overload`: goodput, % of 4,400 | 171, 163, 173 | 109, 96, 109 |
| `overload`: p99 of the failures, ms (500) | 307, 340, 322 | 489, **644, 525** |
| `rebalancing`: rows of 61 within the objective | 56, 56, 56 | 49, 36, 54 |

The others, which the performance page marks, had one node there, or up to four in `slow-leader-connection`. They were not repeated.

## The worst operations

No miss was profiled.

| Scenario | The operation that was most often slow or failed | Share, % |
| --- | --- | --- |
| A dead or paused node | Price changes, with a p99 of 2.3 to 2.7 s | 17 to 28 |
| `cut-link`; one way | Price changes, with a p99 of 2.0 to 2.1 s; 1.0 to 1.2 s | 74 to 85; 67 to 71 |
| `rolling-restart`; the upgrade | Price changes, with a p99 of 1.4 to 1.5 s; 1.1 to 1.2 s | 36 to 39; 3 to 4 |
| `table-rewrite`, `rebalancing`, `reprice-small` | Mostly cross-region checkouts, with a p99 of 0.9 to 1.3 s | 3 to 6 |
| `reprice-batches` | Local checkouts in us-east, with a p99 of 65 and 73 ms; once price changes | 6 to 10 |
| Sales of 200 units by checkouts | Mostly local checkouts and the sale's product pages | 2 to 10 |
| Sales of deep stock by checkouts | Local operations in eu-west, of which over 1% failed in 10 of 15 runs | 46 to 82 |
| `overload` | Local checkouts in one region | 100 |

## Limits of the method

- `slow-leader-store` does not check that the store reached a flush, from which a stall has an effect. The stall lasted 75 s.
- The upgrade's nodes count as restarted once they answer a query. Its rows, and the expiry's, count as met with at most 1% of slow operations.
- The feed's script prints only whether a phase met the objective, so it is not known which operation missed.
- The deletion and the load ended up to 6 s after their mixes.
