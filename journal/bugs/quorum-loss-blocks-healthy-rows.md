# A lost quorum blocked rows of healthy regions

**Symptom.** Found by a model testing faults. With two of a region's three nodes dead, transactions that waited for it kept their other locks for the whole `unavailable_timeout`.

**Cause.** The router reported a partition only if every voter was unreachable.

**Fix.** It reports one if no majority is reachable. Lookups by a unique key use the same test. A prepare verifies the released locks (S7).

**Cost.** A block that waits through such an outage can get `40001` at its commit, as after a cut.

**Test.** `TestWaitForGroupWithoutQuorumReleasesLocks`.
