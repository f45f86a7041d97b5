# A backup's key and credentials stayed on every disk

Found by a model reading the code. Two minutes after a backup, each node had both secrets in a table file, a spare log segment and a witness file.

**Cause.** They were in the job's record, a global row.

**Fix.** From cluster version 6 on the record has them encrypted with a random key. That is in the file `sealing-keys`, which keeps no earlier version. The gateway
sends it to all nodes before it creates the job. Every 30 s a node fetches the keys that it lacks, and erases those that a fresh read finds unused.

**Rejected.** Keys only in memory: an archive must survive a restart of all nodes. A key derived from the certificate: certificates are optional, and are rotated.
Forcing a truncation and a compaction: recycled segments keep their bytes.

**Tests.** `TestSecretsOfEndedJobsAreOnNoDisk`, `TestArchiveKeepsItsSealingKeyThroughAbsenceAndRestarts`.

**Cost.** Two methods, two fields and a file. Each node reads the active jobs every 30 s. Starting a job waits up to 2 s for unreachable nodes. While a job runs,
a disk still reveals its secrets, and a file system may keep the blocks of a replaced file.
