# A global recovery advanced a sequence past the range of its domain

**Found by** a model that tested [the check of sequences after a recovery](sequence-behind-kept-rows.md) on real processes.

**How it showed.** A domain over `integer` had `nextval` of a `bigint` sequence as its default. `region recover global` advanced the sequence by 2^48, so every insert that used the default failed with `22003`.

**Cause.** The distance depends on the types that store the sequence's values. Only the sequence, its owner and the defaults of columns counted.

**Fix.** The defaults of domains count too. A change of a domain narrows the sequence's limit, as a change of a table does. Otherwise a lost `DROP DEFAULT` would let values repeat.

**What remains.** A default that names its sequence as `text` was [fixed later](sequence-skip-exceeds-column.md). A node of 0.4.0 still allows such a domain's sequence the wide distance, so values can repeat if it reserves over 2^26 of them in lost entries.

**Tests.** `TestS21RecoveryKeepsASequenceWithinTheRangeOfItsDomain`, and the case `in_domain` of `TestS21NextvalReturnsOnlyValuesThatTheRecoveryOfACutOffRegionSkips`.
