# Long runs of release 0.5.0

They ran on 65066c5c unless stated, beside one another on 32 cores, at a load average of 100 to 190. Each seed ran once. Later commits change only tests, benchmark scripts and documents.

| Run | Result |
| --- | --- |
| `TestSimulation`, seeds 700001 to 703000 | All 3,000 passed |
| `TestSQLHistories -concurrency 100`, seeds 710001 to 710136 | 111,137 histories without a violation |
| The same from seed 690001, on two earlier commits | **Three failures** in 95,000 histories, all fixed: [a panic](../bugs/spill-clears-earlier-delta.md), [a stall of 53 s](../bugs/key-race-repeats-through-hold.md) and [a loop without delay](../bugs/retries-in-transfer-never-end.md). None was a wrong answer |
| `test/audit`, seeds 1, 2, 4 and 6, four at a time on an otherwise idle machine | No violation. Seeds 4 and 6 had failed on 0.4.0. The other four are not in this record |
| [The check of the promises](promise-check-0.5.0.md) | No loss or wrong answer. One new late refusal is open |
| [The upgrade from 0.4.0](upgrade-from-0.4.0.md), and the fixtures of formats 1 to 6 | Passed in `.ci/run` |
| `demo` from a clean clone | Its checks passed |
| The 275 scripts with which models had shown bugs of earlier releases | 264 passed, and **11 showed a bug** |
| Their 28 SQL files | 27 gave the expected results. The other is the [known issue of `region_from`](../../test/knownissues/region_from_test.go) |

## The scripts that showed a bug

| Scripts | Verdict |
| --- | --- |
| Small clock steps, reads in a global failover, late refusals, a race for a unique key, bulk transactions, regional and global locks | [Known issues](../../docs/known-issues.md), each with an expected-failure test |
| Large scans with a timeout of 500 ms | 2 of 98 got `58R01`. It [comes and goes with the load](../bugs/progress-outlives-its-attempt.md), and has no test |
| Moving in | It runs the commands of the guide of 0.4.0, [which were wrong](../bugs/documented-moves-fail.md) |
| 12,000 remote buyers of one row | **No commit for 27 s**, and `58R01`. It had passed on a80f95d9 |
| A sale at a remote leader | 47% of its best rate, against the required 50. It had passed on a80f95d9 |
| Idle transactions in one region | The other regions kept 51% of their rate, against the required 75 |

The last three need cores of their own. They ran two at a time on the loaded machine, and pin their nodes to the same cores. That was a mistake, since it leaves their causes open.
