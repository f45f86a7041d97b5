# A restarted voter counted as no copy

**Symptom.** Found by a model testing the recovery of regions on real processes. A voter that restarted soon after a move had every row, but the plan
said `no copy`, and the recovery deleted it.

**Cause.** A copy's timestamp was the highest of its closed, flushed and last prepare timestamps. A restart resets the first, the store is synced
about once a minute, and a group that a move or a recovery has filled has no prepare.

**Fix.** Move steps count like prepares. The stored position of the last step looked sufficient, but its time is `hlc.MaxTimestamp` for some steps, so
the machine records the step's own timestamp. No other log command adds rows.

**Test.** `TestS20RestartedVoterOfAMoveTargetIsACopy`.
