# Scenarios after 0.4.0

Thirteen scenarios ran three times at 4a7f81ad, by [the earlier method](scenarios-at-half-rate.md), with a first warm-up of 6 s. [The performance page](../../docs/performance.md#scenarios) has each result. No run had a wrong answer.

| Cluster | Scenarios in order, with seconds | CPU time that the host withheld, s |
| --- | --- | --- |
| First | `kill-regional-leader:8 pause-regional-leader:8 kill-global-leader:8 isolate-primary:8 isolate-region:8 pause-read-replica:6` | **332**, 1.8, 4.3 |
| Second | `slow-leader-delay:10 slow-leader-loss:10 all-shapes:8 price-churn:8 backup:6 index-build:8 many-ranges:6` | 3.0, 3.5, 14.4 |

The withheld time includes [a measurement of the CPU cost](cost-of-fixes-after-0.4.0.md) before each cluster.

- A timeout of 185 s ended the first cluster all three times before `packet-loss` reported, so `cut-link` and `kill-three-nodes` did not start. The logs were not kept, so they do not show whether the time was too short or a scenario hung. On another machine, d78ebd39 then completed `packet-loss` once, at 250 checkouts a second.
- No time remained for the other scenarios: the overload, repricings, sales, retention, and the other faults and background jobs.
- The backup took longer than its mix of 6 s.
- Under `slow-leader-delay`, 24 to 26% of one kind of checkout in the slow node's region were slow or failed, if that node's clients and the first 5 s are counted.
- The third `price-churn` failed 1 of 69 exact cross-region checkouts on quiet rows. The other five runs with such shapes failed none of 64 to 79.
