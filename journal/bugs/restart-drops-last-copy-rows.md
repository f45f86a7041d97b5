# A restart dropped a copy's newest rows

**Symptom.** Found by a model testing the recovery of regions on real processes. With two regions lost, a restart of the surviving read replica
dropped 24 of the 80 rows that it had received.

**Cause.** A read replica has no log, and flushes only rows that are 3 s older than the global log. Pending transactions and outcomes after its
checkpoint were lost too.

**Fix.** Once its group has been silent for 3 s, it stores the entries after its checkpoint (up to 64 MiB) in the engine, and replays them at its
start. Those of the global group are valid only under the same fence. Flushing further instead would have ended bounded-stale reads in a cut-off
region.

**Cost.** One further engine flush when a group stops, and a new kind of key in the store.

**Test.** `TestS20LastCopySurvivesARestartWhileTheGlobalLogIsStopped`.
