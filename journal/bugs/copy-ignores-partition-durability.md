# Writes of a partition ignored the durability of its parent

**Found by** a model that tested 0.4.0.

**How it showed.** `COPY` through a region-durable parent into an attached partition was acknowledged after 2 ms. The region was destroyed, the recovery certified zero loss, and the rows were gone.
Direct writes, cascades and a `23505` did not wait either.

**Cause.** A partition had only a copy of the parameter, and some had none. `INSERT`, `UPDATE` and `DELETE` applied the parent's at their start, which hid that.

**Fix.** The catalog now looks the parameter up in a partition's ancestors. Every write path gets its rules from there, subscriptions and triggers too.
A survey of those paths found one more gap: `ON CONFLICT DO NOTHING` through a parent without the parameter confirmed an unexported row of a partition with it.
So the router applies a partition's durability as soon as a row is routed to it.

**Tests.** `TestEveryWriteOfARegionDurablePartitionWaits`. `sim region-loss` now writes partitions through six paths while their region is destroyed, and lost rows in each of 23 runs without the fix.
