# Open: a backup during a global recovery stores sequences that repeat values

**Found by** a model testing the operator's tools.

**How it showed.** A sequence had handed out 1 to 10 in the lost part of the global log. `region recover global` was stopped with Ctrl-C after its
final plan, and a backup then succeeded. The restored cluster handed out 1 to 10 again, without a warning. A backup that started while an
uninterrupted recovery ran did the same in one of three runs.

**Cause.** The quorum returns before the commit that advances the sequences. `nextval` and `setval` refuse that interval in `checkGlobalRecovery`.
`exportManifest` in `internal/sql/backup/export.go` calls `ReadSequenceState` without that check, and a restored cluster has no fence.

**Fix.** Open. The backup could fail with `58R01`, or wait, while the catalog's recovery ID is older than the global fence.

**Test.** `test/knownissues/testdata/operator/backup-before-sequence-skip.py`, an expected failure.
