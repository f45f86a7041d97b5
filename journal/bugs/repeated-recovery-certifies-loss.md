# A repeated recovery certified zero loss that its first run had doubted

**Found by** a model reading [the recovery](../../docs/recovery-design.md), and repeated on the planner alone. It was in no release.

**How it showed.** A witness with an older disk lacks entries that it had reported, so that T is below the logged frontier. The first run says so. If it was
interrupted after it had stored T, the next run printed `Zero loss is certified`.

**Cause.** The frontier advances again once T is stored, so a repeated run skipped the comparison.

**Fix.** The recovery point keeps the frontier, as it keeps `Required`.

**Test.** The case `stored below frontier` of `TestS20RecoveryTimestampIsTheLowestOfTheBestWitnesses`.

## A witness with an older disk

The frontier that a gateway computes is ahead of the logged one. If the only witness with a commit returns with an older disk, and its report never
reached the global log, no survivor has a trace of that commit. That is the loss of another disk, which the guarantee excludes, but the plan still certified zero loss.

**Fix.** Each node keeps one timestamp: its clock plus E after its last start without a proof of its witnessed logs. All that it can have reported and lost lies below.
A witness counts as missing if that timestamp is above T. It lies in shared memory, beside the number of the last synced frame, so a second start keeps it and a reboot renews it.

| Option | Verdict |
| --- | --- |
| Use the proof of S12 | Unsound. Voters grant it without knowing the witnessed logs, and its marker follows only the Raft log, which need not grow with them |
| Count every restart | Sound, but the runbook has the operator start stopped survivors, which would then always cost the certificate |
| Clear a flag once the witness has caught up | It can catch up from another witness, which lacks the commit too |

**Cost.** One memory store per sync. A witness that reboots between the loss and the recovery costs the certificate, even with a current disk. The recovery keeps the same commits.

**Test.** `TestS20ZeroLossIsCertifiedOnlyIfTheDiskOfARestartedWitnessIsCurrent`.
