# A pause of the last voter with the snapshot failed a backup

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. Two voters restarted during a backup and the third paused for 3 s. The backup failed at once with `40001`, as did cursors and read-only transactions.

**Cause.** After the leader's refusal each reachable replica was asked once, so a transient failure became final.

**Fix.** A voter that is unreachable or not ready is asked again until `unavailable_timeout`. Read replicas are still asked once, so a cut from their region adds no wait.

**Cost.** While a voter is down, a snapshot that no replica has gets its `40001` only after `unavailable_timeout`. Not measured.

**Test.** `TestPinnedSnapshotWaitsForAnUnreachableVoter`.
