# After a global recovery, a padded sequence gave every row the same text

**Found by** a model that tested [the fix for domains](sequence-skip-exceeds-domain.md) on real processes.

**How it showed.** A column had the default `'INV-' || lpad(nextval('s')::text, 8, '0')`. `region recover global` advanced the sequence by 2^48, and `lpad` truncated each new value to `INV-28147497`.
Inserts into a `numeric(10)` column failed with `22003`.

**Cause.** Only `smallint` and `integer` selected the distance of 2^26.

**Fix.** String types do too, and `numeric` with under 15 digits before the point.

**Cost.** While a region is unreachable, such a sequence can move by 2^26 instead of 2^48.

**What remains.** A narrower `lpad` was [fixed later](sequence-skip-exceeds-column.md). A cast to `integer` in the default of a `bigint` column,
and a function that calls `nextval`, still get 2^48 and then `22003`. A limit that 0.4.0 has confirmed can allow the wide distance, so values can repeat if over 2^26 of them are reserved in lost entries.

**Tests.** `TestS21RecoveryKeepsASequenceWithinAPaddedTextAndADecimalColumn`.
