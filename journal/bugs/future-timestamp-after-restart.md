# A bounded-stale query reported a future timestamp after a restart

Found by `TestSimulation`, in seeds 114, 156 and 157 of one run of 200. Each had restarted all nodes, and a query that had waited for the global log
reported a timestamp just over the clock bound after its own end.

**Cause.** A snapshot from before the first current global entry is replaced by the uncertainty limit, which lies ahead of the clock.

**Fix.** A query with a staleness bound first waits for that timestamp, for at most the clock bound. Other queries report none.

**Test.** `TestStaleQueryReportsNoFutureTimestampAfterARestart`. The seeds, with `-checkout-rate 10`, showed it only in some runs.
