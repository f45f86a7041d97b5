# A backup during a recovery restored a broken index as valid

**Found by** a model that tested the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** A backup to a location, or an archive's new base backup, ran while `region recover` was repairing indexes. In the restored cluster a lookup missed existing rows,
and a unique index admitted a duplicate.

**Cause.** A restore cleared `RepairState`, assuming that no backup reads an unrepaired index. That held only for the single file, whose statement checks each key.

**Fix.** The restored table keeps its unrepaired homes, and the restore prints the command that repairs them. This also covers the backups that 0.4.0 has written.
Refusing the backup was rejected: just after a recovery, the cluster needs one most.

**Test.** `TestRestoredIndexThatAwaitedItsRepairIsNotUsedBeforeIt`.

The same tester found that `restore --table` refused an identical domain whose check calls a function, because the texts had different OIDs
(`TestSecondTableSharesARestoredDomainThatCallsAFunction`).
