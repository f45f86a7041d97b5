# A rewrite that could not be repeated blocked a recovery

**Symptom.** Found by a model testing the recovery of regions.
A copy lacked a rewrite whose `USING` read a custom setting or a sequence that was dropped
later. Each recovery of the region failed. Serial and random keys got new values without a report. A regression of 9e3c95a.

**Cause.** The record had neither input, and each error other than a row's own ended the recovery.

**Fix.** The record has the settings and the objects that the expressions name by constants. Only an error that a repetition may avoid ends the
recovery, which then deletes nothing. For any other, such as that of `lastval()`, the rows are [printed and kept](recovery-empties-table-on-sequence-error.md). The output names each column
that may have other values.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks`.
