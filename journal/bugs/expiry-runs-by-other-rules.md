# Row expiry ran by other rules than a statement

**Found by** models that tested and reviewed 0.4.0, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Rows were deleted under `LOCK TABLE`. A trigger had the built-in `search_path`, and deleted held rows. `RAISE NOTICE`, `NOTIFY` or an advisory lock stopped all expiry | The job built its own executor, transaction loop and plan | It uses the `backgroundSession` of subscriptions, which is an ordinary session, and takes its plan's table locks | `TestExpiryWaitsForTableLocks`, `TestTriggersOfExpiryHaveTheSettingsOfTheOwnerAndASession` |
| One row that a trigger refused with `42501` kept all others. A raised `57000` looped 285 times a second, and a raised `40001` made `CREATE INDEX` retry until its timeout | Four lists of SQLSTATEs said what is transient, and a job's error lost `IsRaised` | `pgerror.GetOrigin`, which `jobspb.Error` preserves | `TestRefusedRowStopsNoOtherWhateverItsSQLSTATE`, `TestJobDoesNotRetryARaisedError` |
| A paused table lost its rows after `OWNER TO`, a change of home, or through its partitions | The pause belonged to one job, whose identifier has the home and the owner | `Kind.Includes`: a pause applies to all jobs of the table and its partitions, and to later ones | `TestPauseCoversPartitionsAndOutlastsChangesOfOwnerAndHome` |

Reading the other jobs' records in each `DELETE` was rejected, because every scan of any table changes a record, and would conflict with it.

From reading, and without a test: the cutoff is now the snapshot's timestamp instead of `time.Now()`. Every text of a job's error is made valid UTF-8, and the message of
a raised error is redacted whatever its SQLSTATE.

**Cost.** A pause of one home's job pauses the table's other homes too. A database or owner with `default_transaction_read_only` stops the expiry.
A subscription now retries class `53` instead of blaming the change.

**Remaining.** The batches of online schema changes still have no session, so a function there that needs one gets `0A000`.
