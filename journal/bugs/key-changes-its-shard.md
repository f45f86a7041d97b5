# A rewrite moved keys to other shards

**Symptom.** Found by a model that tested 0.4.0. After `SET (locality = 'regional_by_row')` on a table with the key `(region, sku)`, 14 of 20 keys had their insertion in one sharded slot and their update in the other. A change of a key's type did the same.

**Cause.** A shard is a hash of the stored key, whose bytes those rewrites change.

**Fix.** Such a rewrite appends the previous encoding to the table's descriptor. A slot notes how many encodings preceded it, or takes those numbers from a slot with as many shards.
If there is a later encoding, its decoder reads all shards, converts each key back, and hashes that. A slot of 0.4.0 has no numbers, which is right for it.

**Rejected.** A hash of the values for all slots would move every key at the upgrade, and the voters could no longer select a shard. A refusal would forbid the rewrite for as long as any sharded slot exists.

**Cost.** Each slot that has outlived such a rewrite reads and decodes all changes. It takes cluster version 6.

**Test.** `TestKeyStaysInItsShardAcrossRewrites`.
