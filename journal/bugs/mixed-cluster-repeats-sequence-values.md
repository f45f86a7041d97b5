# Before `finalize`, a global recovery repeated values that 0.4.0 had returned

**Found by** a model testing the operator's tools across the upgrade. No release had the bug.

**How it showed.** A text column took its default from a sequence with `INCREMENT 1000000`. The only upgraded region was cut off, and a node of 0.4.0 returned 1,000 values, up to 999,000,001.
After the other regions were destroyed, the sequence continued at 67,000,001. With an increment of 1, that needs 2^26 values during the cut, or a `setval`.

**Cause.** The short skip for [strings, short decimals](sequence-skip-truncates-padded-text.md) and [domains](sequence-skip-exceeds-domain.md) applied under any cluster version.
A node of 0.4.0 limits the reservations of such a sequence by the wide one.

**Fix.** Those rules wait for cluster version 6, like [the later ones](sequence-skip-exceeds-column.md).

**Cost.** Until `finalize`, a recovery advances such a sequence by 2^48, as in 0.4.0, so its column may need a `setval`.

**Ruled out.** A limit that was stored before `finalize` is wider than the new skip, but the next reservation narrows it. On real processes, an upgraded sequence was refused at the same value as a new one.

**Test.** `TestS21RecoveryBeforeFinalizeSkipsTheValuesOfThePreviousRelease`.
