# A schema change outlasted a cut again, and stored a row's values in every region

A model that had not written the jobs ran the reproductions of earlier bugs, and compared schema changes with 0.3.0 and PostgreSQL 15. No release had these defects.

| Defect | Fix | Test |
| --- | --- | --- |
| A job retried `58R01` without limit. So an unfinished unique index [failed every insert in healthy regions](abandoned-change-outlasts-cut.md) for the whole cut | A schema change is rolled back after a minute without progress, the limit of 0.3.0 | `TestLongOutageRollsBackASchemaChange` |
| A job's record has its error, which can quote a row with `read_replicas = 0` | The record omits such texts. The waiting statement fetches them from the coordinator's memory | `TestOnlyTheClientGetsValuesOfUnreplicatedRowsInAnError` |
| `ADD CHECK (id <= currval('s'))` got `55000`, because a job has only the settings of its session | It runs in the statement's transaction, as such a default does | `session_check.sql` |
| `ADD CHECK` with `pg_is_in_recovery()` got `0A000` | The job stores the read-only settings of the connection | `session_check.sql` |

`TestUnreachableGarbageDelaysNoSchemaChange` had guarded against the first. Its table has no rows in the region that is cut off, so it kept passing once jobs outlived their gateway.

**Rejected.** With `unavailable_timeout` as the limit, a slow failover would discard an hour's index build. It still bounds a statement that starts during the outage.
Removing the values from the client's error too would hide which row is the duplicate.

**Keys in checkpoints.** A checkpoint has one key per unfinished range, also of a table with `read_replicas = 0`, and no other column. The end of the job deletes it. Range boundaries are such keys too,
and the promise covers rows, so we kept it. Without the key, a pause or a new coordinator would repeat a whole range.

**Checkpoints after a recovery.** We expected an index upgrade, which no recovery rolls back, to skip discarded batches. It does not: a checkpoint waits for their export, or else
makes the recovery partial, whose integrity check repairs the index (`TestX2IndexIsCompleteAfterARecoveryDiscardsBatches`).
