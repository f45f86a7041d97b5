# An early pause of its node failed a backup

**Symptom.** Found by a model testing the operator's tools, and reproduced by another. A pause or cut of a backup's node for 6 s, in its first second, ended it with `40001`.

**Cause.** A snapshot is pinned only once it is 750 ms old. Without the pin, the replicas flush past it after 3 s. The output had begun, so the server could not retry.

**Fix.** A backup waits for its pin before its first output. If the pin is late, the server retries the statement.

**Cost.** A backup starts one pin age, a report interval and a global round trip later: about a second, by the constants.

**What remains.** Other readers, `pg_dump` included, keep that window, since they cannot wait a second for their first row. A pin expires a minute after its node's last report.

**Test.** `TestBackupOutlastsAnEarlyCutOfItsNode`.
