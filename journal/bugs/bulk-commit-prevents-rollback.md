# A bulk commit of the lost region prevented a rollback

**Symptom.** Found by a model testing f8abc3ea. One copy lagged, and a later bulk transaction had written only the lost region. The recovery kept transactions in part.

**Cause.** A bulk transaction commits in the global log. A replica remembered only the timestamp of its last such commit, so the recovery had to assume that a survivor shared it.

**Fix.** Every participant of a commit without global writes logs its record; before, a single participant did not. A replica remembers the latest such commit for each
participant. The rollback undoes those whose participants are all lost. A replica that has not seen the record still assumes the worst.

**The same mistake elsewhere.** A bulk transaction that one copy lacked caused no rollback itself. It does now. Only the latest commit of each pair of groups is compared, so this
misses one that a copy lacks while it has a later one. The printed count covers that case, or is unknown.

**Cost.** One more command in the outcome's entry, for a global commit with one participant. Not measured.

**Tests.** `TestS20RollbackUndoesABulkCommitOnlyIfItWroteNoSurvivor` and `TestS20RollbackUndoesNothingThatASurvivorApplied`.
