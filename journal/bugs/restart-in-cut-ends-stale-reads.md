# A restart ended a node's bounded-stale reads of a cut-off region

**Symptom.** Found by a model testing faults. After a global write and a rolling restart of a healthy region, its bounded-stale reads of a cut-off region's rows got `58R01`.

**Cause.** They need the schema at the time of the cut. A pin of that time is a storage snapshot, which ends with its process.

**Fix.** A bounded-stale transaction whose node lacks the global rows of its snapshot reads them at the global leader. Durable pins were not built: they need a second stored version of rows.

**Cost.** Such a query makes WAN round trips until the cut heals. A read that is too old for the leader too makes one more before it becomes a default read. Not measured.

**What remains.** The reads still fail if the global leader has restarted during the cut too, or if they join regional rows whose nearby replicas have restarted since a write.

**Test.** `TestStaleReadOfAPartitionedRegionOutlastsARestart`.
