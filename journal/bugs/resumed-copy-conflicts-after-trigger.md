# A resumed copy failed on a row that a trigger had changed

**Symptom.** Found by a model that killed the global leader after the first part of a copy of 650 MB from PostgreSQL. The subscriber had a `BEFORE UPDATE` trigger that set a published timestamp.
The next copy got `23505` for a row that the publisher had updated meanwhile, and disabled the subscription. No release has this bug.

**Cause.** The next copy recognizes only identical rows. The copy checked what triggers did to its own rows, but not to the changes between its two snapshots.
For the same reason, a trigger that diverted a row inserted in that interval fired twice for it.

**Fix.** Between the snapshots, an insertion that would fire a trigger is left to the copy. An update fires its triggers, and is then repeated without them.
The row is then what a new copy would store.

**Remaining.** A trigger whose own statement changes another copied row of the table still causes `23505` after an interruption. Delete that row and enable the subscription.

**Test.** `TestResumedCopyRecognizesRowsThatFiredTriggersMeanwhile`.
