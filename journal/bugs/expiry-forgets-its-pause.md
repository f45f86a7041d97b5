# Expiry forgot its pause after an attachment or a restore

**Found by** a model that tested the operator's tools, as two leads. Another reproduced them in virtual time.

**How it showed.** Both deleted rows while the operator believed that expiry was paused.

- A table with its own running job was attached to a parent whose expiry was paused, and kept deleting.
- After a restore, the jobs of a paused table started anew within 10 s.

**Cause.** A pause is the state of job records. It spread only when a record was created, and no backup had such records.

**Fix.** The identifier of a job derives from the ancestors of its table too, and a `DELETE` checks that identifier in its own transaction. So an attachment ends the old job at once,
and its successor starts paused. A manifest lists the paused tables, and a restore creates their paused jobs in the transaction that publishes them.
An archive stores the rows of paused expiry jobs, and a deletion for each change of any other job, whose row may have secrets. So `--as-of` gets the pauses of that time.

**Rejected.** A flag in the descriptor would reach every backup by itself, but a pause would then wait for open schema changes, and abort the table's writers.

**Cost.** Both wait for cluster version 6. At `finalize` each partition gets a new job. A pause from before the upgrade reaches an archive with [the base backup that `finalize` starts](upgraded-archive-lacks-pauses.md). A dump has no pauses.

**Tests.** `TestPauseCoversAnAttachedTableThatHasItsOwnJob`, `TestRestoreKeepsThePausesOfExpiry`.
