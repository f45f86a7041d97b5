# A recovery left a sequence behind the rows that it kept

**Found by** a model that [checked the design](../design/replay-to-one-timestamp.md#checked-by-a-second-model).

**How it showed.** With `--accept-partial-transactions`, the kept rows had 5,000 values of a `smallserial` whose reservations were lost. The recovery skipped only 2,047, and later inserts repeated the rest.
The check named the sequence, but did not advance it, because an explicit key near the bound would exhaust it.

**Fix.** The check runs a conditional `setval` to the last kept value. Only if that takes over half of the remaining values does it leave the decision to the operator.

**What remains.** Values that are drawn before the check, and sequences without an owning column. The check must scan the table, which may be in a region that is still lost.
`TestPartialRecoveryStillGivesRepeatedValuesOfAnUnownedSequence` shows the second case. Following the defaults of columns would miss the values that clients and triggers draw.

**Test.** `TestS21RecoveryAdvancesASequenceThatIsBehindItsKeptRows`.
