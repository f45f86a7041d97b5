# A recovery left a sequence behind the rows that it kept

**Found by** a model that [checked the design](../design/replay-to-one-timestamp.md#checked-by-a-second-model).

**How it showed.** With `--accept-partial-transactions`, the kept rows had 5,000 values of a `smallserial` whose reservations were lost. The recovery skipped only 2,047, and later inserts repeated the rest.
The check named the sequence, but did not advance it, because an explicit key near the bound would exhaust it.

**Fix.** The check runs a conditional `setval` to the last kept value. Only if that takes over half of the remaining values does it leave the decision to the operator.

It first followed only a column that owns the sequence. It now also follows a default that is a plain `nextval`, also that of a domain, and the sequences of a partition's ancestors, which it had missed even for identity columns.

**What has no fix.** A value that a client, a trigger or a larger expression draws. The reservation is in no surviving log, and nothing says which column has the value, or in which form.
`TestPartialRecoveryStillGivesRepeatedValuesOfASequenceWithoutAColumn` shows that.

**What remains.** Values that are drawn before the check. It must scan the table, which may be in a region that is still lost.

**Tests.** `TestS21RecoveryAdvancesASequenceThatIsBehindItsKeptRows`, `TestS21RecoveryAdvancesTheSequencesOfDefaultsAndOfParentTables`.
