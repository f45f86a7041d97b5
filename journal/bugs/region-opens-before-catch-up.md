# An added region was read before its nodes had the global tables

**Symptom.** Found by a model checking a record of requests against the promises. While a new region's nodes copied a large global table, every statement without a region stalled and got `58R01`, in all regions.

**Cause.** The region became `opening`, and so part of every such read, once enough nodes had registered. Its groups get leaders only after those nodes have the global log, which holds the topology.

**Fix.** The region's groups are created once a majority of its required nodes has a current global replica. It becomes `opening` once each group has a leader. The groups are still created under the schema's lock, so that they cannot race with a drop.

**Cost.** Up to one more poll interval (1 s) before the region opens, by the constants. With 1.2 million global rows, the slowest of 71 queries during the addition took 0.2 s (one run).

**Test.** `TestAddedRegionIsNotReadWhileItsNodeCopiesTheGlobalTables`.
