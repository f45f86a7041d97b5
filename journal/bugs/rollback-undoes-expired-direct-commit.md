# A recovery's rollback undid its half of an old direct commit

**Symptom.** Found by a model reviewing the retention of versions for recoveries. One copy lagged by more than 10 s. The recovery took all copies back to its timestamp,
and so removed the lost region's part of a direct commit that a healthy region kept.

**Cause.** The rollback looked for such commits among the outcomes, which expire after 10 s, while a pin lasts six hours.

**Fix.** A replica remembers the latest expired commit with each participant. A rollback is refused if that lies above its timestamp and the participant is not being
recovered. After a restart, a copy cannot be read below the commits that it has forgotten.

**Test.** `TestS20RollbackKeepsADirectCommitWhoseOutcomeHasExpired`.
