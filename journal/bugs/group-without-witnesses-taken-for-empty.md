# A group without witnessed logs was recovered as empty

**Found by** a model writing a test of a group's last copy. It was in no release.

**How it showed.** A region was destroyed, and every witness lost its directory. The plan described a table as a new group without rows, refused nothing, and discarded a standby that had them.

**Cause.** A group counts as complete through its assignment. With only single-group local commits since, `Required` was no later than that, so the assignment passed as T.

**Fix.** The plan is refused if no witness has the log of a group whose assignment the logged frontier has passed. `--accept-partial-transactions` then takes the standby, also
in a repeated run whose stored T is the assignment.

**Tests.** `TestS20LastCopyWithoutWitnessesSurvivesARestart` and `TestS20GroupWithoutWitnessedLogsIsNotTakenForEmpty`.
