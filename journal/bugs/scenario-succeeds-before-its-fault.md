# A scenario reported success before its fault

**Found by** a model that [measured the scenarios](../measurements/scenarios-at-half-rate.md).

**How it showed.** `workload scenario kill-three-nodes --duration 8s` reported a slowest operation of 0.7 s, less than a global failover takes.

**Cause.** It selected its nodes by three queries after the time of the fault, and no criterion required any load after the kill.

**Fix.** The nodes are selected before the mix, as in the other scenarios. Those of failovers, cuts and isolation miss their objective unless the mix continues for 3 s after the fault.

**Cost.** They need a `--duration` of over 4 s.

**Test.** `TestFaultAtTheEndOfTheMixMissesItsObjective`.
