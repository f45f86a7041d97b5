# A change of the parent ended a partition's own `ttl` or its exemption

**Found by** a model that tested the [inherited `ttl`](partition-copies-parent-parameters.md) on a real process.

**Symptoms.** Both cases deleted rows without a notice.

- A partition kept rows for 10 years, and its parent for 30 days. The parent was raised to 10 years and lowered again, and the partition followed it down.
- A partition was exempted by `RESET` before its parent got a `ttl`, and got that `ttl` too.

**Cause.** A partition followed its parent whenever the two were equal before the change. An earlier difference was recorded only for a partition without a `ttl`,
and only at a change of the parent.

**Fix.** `PartitionBound.OverridesExpiry` records every `RESET`, and every difference at a change of the parent. It ends when the partition sets its parent's `ttl`, or is detached.

**Test.** `TestOwnTTLAndExemptionOutlastAnEqualTTLOfTheParent`.

**Dumps.** The first fix only documented that a dump lacks the field, so a partition that then equalled its parent followed that after the load, and lost rows.
Such a partition now gets the parameter `ttl_override = on`, which `ATTACH PARTITION` moves into the field (`TestDumpKeepsAnOverrideThatEqualsTheParent`).
Another spelling of the same interval would need no parameter, but cannot express an exemption from a parent without a `ttl`.

**Remaining.** Cluster version 5 cannot store the field, so the fix waits for `finalize`.
