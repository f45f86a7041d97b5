# The index upgrade blocked healthy regions and backups

**Symptom.** Found by a model testing 0bacb5d, which caused it. With one region down during an upgrade, the others could neither write to a partial unique index nor back up.
The repair also read 4,096 table rows at once, whatever their size.

**Cause.** One version covered all homes, and the check of outdated keys also saw the backup's scan.

**Fix.** If a home fails, the upgrade records the others in `Index.UpgradedHomes`, which admits their keys. A backup exports an outdated index as it is, and a restore upgrades
all of it. `RepairStaleEntries` halves a page whose rows exceed 4 MiB.

**Cost.** A field in the index descriptor. Writes still wait until the repair has timed out in the unavailable region, index by index.

**Tests.** `TestIndexUpgradeAdmitsWritesWhileAnotherRegionIsDown`, `TestBackupDoesNotWaitForIndexUpgrade`, `TestIndexRepairBoundsItsReadsInBytes`.
