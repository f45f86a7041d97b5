# A change of the parent ended a partition's own `ttl` or its exemption

**Found by** a model that tested the [inherited `ttl`](partition-copies-parent-parameters.md) on a real process.

**Symptoms.** Both cases deleted rows without a notice.

- A partition kept rows for 10 years, and its parent for 30 days. The parent was raised to 10 years and lowered again, and the partition followed it down.
- A partition was exempted by `RESET` before its parent got a `ttl`, and got that `ttl` too.

**Cause.** A partition followed its parent whenever the two were equal before the change. An earlier difference was recorded only for a partition without a `ttl`,
and only at a change of the parent.

**Fix.** `PartitionBound.OverridesExpiry` records every `RESET`, and every difference at a change of the parent. It ends when the partition sets its parent's `ttl`, or is detached.

**Test.** `TestOwnTTLAndExemptionOutlastAnEqualTTLOfTheParent`.

**Remaining.** Cluster version 5 cannot store the field, so the fix waits for `finalize`. A dump does not have it either: a partition that equals its parent
when the dump is taken follows that parent after the load.
