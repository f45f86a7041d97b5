# No restore from the archive of a large schema worked

**Found by** a model that tested the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** With about 250,000 columns, `archive status` said `Restorable`, and every `restore --as-of` got `54000`.

**Cause.** The job's record, which is one row of at most 16 MiB, has the schema at the restored time as JSON.

**Fix.** Under cluster version 6 it is compressed. Computing it on each worker instead would make each read all global changes since the base backup.

**Remaining.** A schema above 16 MiB after compression still gets `54000`.

**Test.** `TestArchiveOfASchemaAboveTheRowLimitIsRestored`.
