# The status page called tables safe that a recovery would lose

**Found by** a model that tested 0.4.0 in a browser.

**How it showed.** During a first export, and while the only standby was down, `region list` and the page named no table. The recovery's plan then lost 11.

**Cause.** The list was computed from the region's settings alone.

**Fix.** It now names each table with a span in a group that the answering standbys and witnesses could not rebuild, by the test that placement uses before it removes a standby.
The same report had four smaller faults:

| Fault | Fix |
| --- | --- |
| "No reachable leader" while a new standby received its snapshot | A replica that is fetching reports no outage |
| Twenty expiry jobs displaced a failed one | Jobs with an error come first, the error has its time, and the page counts the omitted jobs |
| A cut-off node showed its own staleness as the lag of healthy regions, and hid the jobs | Both are marked as unknown |
| Any role saw the tables of all databases | Those of a database without `CONNECT` are only counted |

**What remains.** A failing archive raises no problem (`TestFailingArchiveStillGivesNoProblem`). A job keeps its last error after it has recovered, so its record cannot tell a current fault from a past one.

**Tests.** `TestRegionListNamesTheTablesThatARecoveryCannotKeep` compares the list with the plan. The others are in `internal/status`.

**Cost.** `regionsql.regions` asks every node, as `regionsql.ranges` does, and so takes up to 2 s while one is unresponsive.
