# The rolling upgrade from 0.4.0

`TestUpgradeFromPreviousRelease` builds 5dae3ed3 and the checkout, and runs real processes. It upgrades each node, goes back, upgrades again and finalizes.

| Beside it | Check |
| --- | --- |
| The shop at 10 checkouts a second, and the history workload | Their checkers. At most 2% of the checkouts may fail |
| A `pgoutput` slot of all their tables, with `REPLICA IDENTITY FULL`. Its consumer moves to the next node at each restart | Each old row is one that the feed has sent, and the result equals the tables |
| An archive that 0.4.0 has started | No gap. Nine moments each restore into a new cluster, with exactly the feed's rows at that time. 0.4.0 restores three of them |
| A rewrite from start to end, index builds without pause, a row expiry and a paused one | Their results. 0.4.0 continues from a checkpoint of the new release |

## Runs

All ran on 4 cores of a busy machine, between 4fecf3b7 and e3e1bdb7, each with the fix below. **The latency objective was not measured:** the cores were saturated, and every report says that it was missed.

| `-regions` | Runs | Result |
| --- | --- | --- |
| 5, this test alone | 1, in 305 s | 47 restarts. None of 28,428 operations failed, with 1,998 checkouts. The history had 57,984 commits and a longest outage of 315 ms. The feed sent 26,593 transactions in 46 streams. All nine moments restored |
| 2, beside `TestRollingUpgrade`, as in CI | 3, in 149 to 162 s with the builds | All passed |
| The same, beside the histories below | 3, in 179 to 228 s | All passed |
| The same, two at once beside eight busy loops | 2, in 335 and 343 s | Both passed |

In the eight runs with two regions, none of the 11,924 checkouts of both tests failed.

## Random SQL histories on mixed releases

`workload run sql-history` ran on three regions of three nodes that 0.4.0 had initialized, once for each row.

| Nodes of the new release | Clients connect to | Histories | Violations |
| --- | --- | --- | --- |
| None | All nodes | 2,176 | **10** |
| Four | All nodes | 2,044 | **3** |
| The same four | Those four | 1,902 | 0 |
| All, finalized after 80 of 120 s | All nodes | 2,091 | 0 |

So the three are probably the defects of 0.4.0's gateways that the guide lists. The two that were read had routines on such a gateway. None was traced to its cause.

## Failures of the test

| Run | Cause |
| --- | --- |
| One region: the restore of a moment after `finalize` resumed a paused expiry | [A bug](../bugs/upgraded-archive-lacks-pauses.md), which reading had predicted. That run omitted the fix |
| One region, twice: no rewrite job started | The test. A change with a volatile user-defined function is not online |
| Two regions: the second base backup was not found | The test's pattern for its name |

## Fixtures

The committed fixtures of `test/compatibility` were written a few commits away from some releases. So ef6ab93, a587e91, e00228e, 16e7a3ae and 5dae3ed3 each wrote a new one, with the formats 1 to 5.
Their five sets of data directories, five backup files, and the backup directory and the archive of the last all passed the test's queries, which read every table.
