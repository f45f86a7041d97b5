# Scenarios at half of the sustained rate

[The figures of 0.4.0](figures-of-0.4.0.md#scenarios) have each run's result, except for the thirteen scenarios that [ran again](scenarios-after-0.4.0.md). This page has the method and what that table leaves out.
The machine was an otherwise idle 32-vCPU virtual machine, whose host has other tenants. The first runs were at 03a55d14, and the others at 5953ddf4. No run had a wrong answer.

Five to twelve scenarios shared a cluster, each with a warm-up of 2 s. A run lasted 12 s, with these exceptions:

| Seconds | First runs | Second and third runs |
| --- | --- | --- |
| 6 | Sales | Sales |
| 8 | | `kill-global-leader`, `isolate-primary`, `isolate-region`, `cut-link`, `kill-three-nodes` |
| 16 | `rolling-restart`, `scan-and-retention`, `all-shapes`, `price-churn` | The first two of those |
| 20 | `reprice-small`, `index-build`, `table-rewrite`, `load` | |

A short run gives a disturbance a larger share of the operations, so its p99 is stricter than that of 60 s. It also has few samples of price changes.

The host withheld 1 to 4 s of CPU time from each cluster of the first runs, and 4 to 14 s from those of the second.
In the third it withheld 4 s from the failovers, 104 s from the slow leaders and background work, and 490 s from the repricings, shapes, sales and overload.

## Runs that do not count

- `kill-three-nodes` of 8 s reported 686 and 646 ms, less than a failover of the global leader takes. The scenario selects its nodes by three queries after the time of the fault, so they probably died after the mix. The scenario does not detect that. Two runs of 16 s on one cluster at 91a8f98e replace them.
- `slow-leader-store` met its objective in 12 s, but a stalled store has an effect only from its next flush.
- The benchmark's timeout ended the second and third run of `many-ranges`.
- The output of the first `flash-sale`, and the rate of the first `flash-sale-deep`, were truncated.
- The sale by full checkouts at 18,000 a second exceeded the driver's limit of open files, and the timeout ended the script before `check shop`. The runs at 10,000 and 14,000 passed their own checks.

## Misses

None of these was profiled; the causes are guesses.

| Miss | Figures | Likely cause |
| --- | --- | --- |
| Price changes after any node dies or pauses | 11 to 20% over 650 ms. The scenarios' own criteria leave them out | They wait for that node's read lease |
| Price changes while a link is cut | 67 to 79% over 650 ms | Read leases are renewed over a detour |
| Cross-region checkouts beside a schema change, a range move or repricing batches | 5 to 9% slow, with a p99 of 1.0 to 1.5 s | One retry |
| The retention `DELETE` | 34 s in the first run, and 55 s in the others, which followed a rolling restart | Round trips to other regions for each batch of rows |
| Sales by full checkouts at 8,800 a second | Up to 8,000 confirmed | The 15 cores are saturated |
| `load` | 2 million rows in 30 s; local checkouts have a p99 of 42 ms | |
| `rebalancing` | 10.8 s | The run was shorter than the move |
