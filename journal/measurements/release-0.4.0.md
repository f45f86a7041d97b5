# Long runs of release 0.4.0

All ran on 91a8f98e, beside one another on 32 cores. Each seed ran once. Later commits change only tests and documents.

| Run | Required | Result |
| --- | --- | --- |
| `sim region-loss`, seeds 1 to 20 | 20 | All passed. Ten had `commit_durability = 'region'` and lost no order. At least six lost the primary, and four lost two regions with k = 2 |
| `TestSQLHistories -concurrency 100`, 211 seeds | 100,000 histories | 138,021 without a violation |
| `TestPermanentLoss` | 1,000 seeds | All 1,000 passed |
| `TestSimulation` | 10,000 seeds | **Seed 5549 crashed.** 2,864 other seeds passed, and 200 with the shop. A seed without it takes about 12 s of CPU time on the loaded machine |
| [The check of the promises](promise-check-0.4.0.md), five regions, seed 11 | No violation | No violation in 265,289 operations under faults, with a destroyed region |
| `test/audit`, seeds 1 to 8 | No violation | **Seeds 4 and 6 failed**, with one violation each. Neither is a loss or a wrong answer |
| `demo` from a clean clone | Its checks | Passed. It missed its latency objective on the loaded machine |

## A damaged manifest of the store

```sh
go test ./internal/tools/faults -run '^TestSimulation$' -count 20 -failfast -seeds 1 -seed 5549
```

That seed flips byte 143 of a stopped node's `MANIFEST` and restarts the node, which becomes healthy. About 7 s later a compaction panics, because two
entries of the key `format` have the same sequence number. 12 of 24 repetitions crashed. Pebble probably takes the damaged record for the end of its manifest,
and opens an earlier state. That is a guess. Whether such a node can answer from an incomplete store has not been examined.

## The audit's violations

Three audits ran at a time at a load average of 130 to 150, although the audit needs an idle machine. That was a mistake, since it leaves the first cause open.

- Seed 4: with the primary region cut off, one of its statements got `58R01` after 5.556 s. The bound is `unavailable_timeout` + 0.5 s, here 5.5 s.
- Seed 6: a forwarded `UPDATE` that moves a parent row got `58R01` after 2.19 s with a timeout of 2 s, six seconds after a wiped node had been restarted.
  The group of its home region transferred its leadership 1.4 s into the statement. Other statements on such rows took over 2 s in those seconds.
  So a wait for a lock probably counted as unavailability. That is a guess from the logs, and the failure has not been reproduced.

## A nearly full disk fails the tests

A run of `.ci/run` failed in the setup of `restart-of-all-ends-stale-reads.py`, three times in a row. The first guesses, a race with the flush and a read replica that was not yet placed,
were wrong: 32 runs passed that setup. The disk had 7.5 GB free afterwards, and nodes drop their read replicas below 5 GB. The same script on a nearly full file system gave the same failure.
