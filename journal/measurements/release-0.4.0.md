# Long runs of release 0.4.0

All ran on 91a8f98e, beside one another on 32 cores. Each seed ran once. Later commits change only tests and documents.

| Run | Required | Result |
| --- | --- | --- |
| `sim region-loss`, seeds 1 to 20 | 20 | All passed. Ten had `commit_durability = 'region'` and lost no order. At least six lost the primary, and four lost two regions with k = 2 |
| `TestSQLHistories -concurrency 100`, 211 seeds | 100,000 histories | Over 137,000 without a violation |
| `TestPermanentLoss` | 1,000 seeds | The first 576 passed, and the run continued |
| `TestSimulation` | 10,000 seeds | 200 with the shop passed. A seed without it takes about 12 s of CPU time on the loaded machine |
| [The check of the promises](promise-check-0.4.0.md), five regions, seed 11 | No violation | No violation in 265,289 operations under faults, with a destroyed region |
| `test/audit`, seeds 1 to 8 | No violation | **Seeds 4 and 6 failed**, with one violation each. Neither is a loss or a wrong answer |
| `demo` from a clean clone | Its checks | Passed. It missed its latency objective on the loaded machine |

## The audit's violations

Three audits ran at a time at a load average of 130 to 150, although the audit needs an idle machine. That was a mistake, since it leaves the first cause open.

- Seed 4: with the primary region cut off, one of its statements got `58R01` after 5.556 s. The bound is `unavailable_timeout` + 0.5 s, here 5.5 s.
- Seed 6: a forwarded `UPDATE` that moves a parent row got `58R01` after 2.19 s with a timeout of 2 s, six seconds after a wiped node had been restarted.
  The group of its home region transferred its leadership 1.4 s into the statement. Other statements on such rows took over 2 s in those seconds.
  So a wait for a lock probably counted as unavailability. That is a guess from the logs, and the failure has not been reproduced.

## A nearly full disk fails the tests

A run of `.ci/run` failed in the setup of `restart-of-all-ends-stale-reads.py`, three times in a row. The first guesses, a race with the flush and a read replica that was not yet placed,
were wrong: 29 runs passed. The disk had 7.5 GB free afterwards, and nodes drop their read replicas below 5 GB. The same script on a nearly full file system gave the same failure.
