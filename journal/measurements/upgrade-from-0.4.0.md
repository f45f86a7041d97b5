# The rolling upgrade from 0.4.0

`TestUpgradeFromPreviousRelease` builds 5dae3ed3 and the checkout, and runs real processes. It upgrades each node, goes back, upgrades again and finalizes.

| Beside it | Check |
| --- | --- |
| The shop at 10 checkouts a second, and the history workload | Their checkers. At most 2% of the checkouts may fail |
| A `pgoutput` slot of all their tables, with `REPLICA IDENTITY FULL`. Its consumer moves to the next node at each restart | Each old row is one that the feed has sent, and the result equals the tables |
| An archive that 0.4.0 has started | No gap. Nine moments each restore into a new cluster, with exactly the feed's rows at that time. 0.4.0 restores three of them |
| A rewrite from start to end, index builds without pause, a row expiry and a paused one | Their results. 0.4.0 continues from a checkpoint of the new release |

## Failures

| Run | Cause |
| --- | --- |
| One region: the restore of a moment after `finalize` resumed a paused expiry | [A bug](../bugs/upgraded-archive-lacks-pauses.md), which reading had predicted. That run omitted the fix |
| One region, twice: no rewrite job started | The test. A change with a volatile user-defined function is not online |
| Two regions: the second base backup was not found | The test's pattern for its name |

## Fixtures

The committed fixtures of `test/compatibility` were written a few commits away from some releases. So ef6ab93, a587e91, e00228e, 16e7a3ae and 5dae3ed3 each wrote a new one, with the formats 1 to 5.
Their five sets of data directories, five backup files, and the backup directory and the archive of the last all passed the test's queries, which read every table.
