# An archive listed empty chains, and hid a failing base backup

**Found by** a model that tested the operator's tools, as two leads. Another reproduced them in virtual time.

**How it showed.** During the recovery of a region, the archive added an empty chain with a gap about three times a second on real processes, as its finder reported, and twice in the test. If only the base backup failed, the status mostly had no error.

**Causes.** A feed that starts while a group is fenced has a gap at once, and each gap started the next chain. The next attempt of a base backup has the same job identifier, and hid the failed one.

**Fix.** A new chain waits until no group is being recovered, and says so as its last error. Before each further attempt, the archive stores the error of the base backup as its own.

**Cost.** The new chain starts up to 3 s after the recovery. A failing base backup is no row of `regionsql.problems`, since the changes still extend the restorable period.

**Tests.** `TestArchiveStartsNoChainDuringARecovery`, `TestArchiveReportsThatOnlyItsBaseBackupFails`. The first versions of both passed without the fix:
the recovery was too short, and the fault also failed the archive's own reads.
