# A backup during a global recovery stored sequences that repeat values

**Found by** a model testing the operator's tools.

**How it showed.** A sequence had handed out 1 to 10 in the lost part of the global log. `region recover global` was stopped with Ctrl-C after its
final plan, and a backup then succeeded. The restored cluster handed out 1 to 10 again, without a warning. A backup that started while an
uninterrupted recovery ran did the same in one of three runs.

**Cause.** The quorum returns before the commit that advances the sequences. `nextval` and `setval` refuse that interval in `checkGlobalRecovery`.
`exportManifest` in `internal/sql/backup/export.go` called `ReadSequenceState` without that check, and a restored cluster has no fence.

**Fix.** A backup of a cluster with sequences makes the same check at its snapshot, before its first output.

**Elsewhere.** `ReadPosition` had the same mistake. It serves `SELECT last_value`, from which `pg_dump` writes its `setval`, `pg_sequences`, and a
`nextval` that follows `ALTER SEQUENCE` in one transaction. It now makes the check too. A query with `max_staleness` still returns the stored position.

**Cost.** Those statements fail with `58R01` for as long as `nextval` does.

**Test.** `TestS21SequencesAreUnavailableUntilTheyHaveSkippedLostValues`. It used to wait for the quorum with a read of the sequence. It now waits
with a global write, and confirms the lost position with a bounded-stale read.
