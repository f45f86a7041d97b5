# An archive from before the upgrade lacked the pauses of row expiry

**Found by** a model that read the upgrade guide, and reproduced by [the upgrade from 0.4.0](../measurements/upgrade-from-0.4.0.md) on real processes.

**How it showed.** A table's expiry was paused under 0.4.0, while an archive ran. The restore of a moment after `finalize` had a running job, which deleted the table's expired row.
With the default `--base-interval`, that held for the moments of up to 24 hours.

**Cause.** A restore takes the pauses from the last base backup and the changes since. Nodes of 0.4.0 write them to neither.

**Fix.** Once cluster version 6 is active, the archive reads the manifest of its last base backup. If that is of an earlier version, the next one is due at once. No format changes.

**Rejected.** Rewriting the paused jobs' records at `finalize` would put them into the changes. But a pause that a new node had archived would stay, if an old node had missed the end of that job.

**Cost.** One additional base backup for each upgrade, and one read of a manifest whenever the archive gets a new coordinator. Moments before that base backup can still lack a pause, as the guide says.

**Tests.** `TestArchiveTakesOneBaseBackupAfterFinalization`, and the last restore of `TestUpgradeFromPreviousRelease`.
