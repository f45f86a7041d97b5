# A lagging archive omitted a region that was added and dropped meanwhile

**Found by** a model that read the archive's coordinator, and then tested real processes.

**Symptom.** The archive was paused while a region was added, used, emptied and dropped. A restore to a time at which that region had 40 of 100 rows
succeeded with 60 rows, and `archive status` listed no gap. An unreachable store causes the same lag.

**Cause.** Each round created the streams for the regions of the current schema, although the round's period can be far older. The archive then confirmed
changes that no stream had read, and that let the drop finish.

**Fix.** A round also creates the stream of a region that has left the schema but not the topology. It stays in the topology until the archive has confirmed its changes.

**Test.** `TestLaggingArchiveHasARegionThatWasAddedAndDroppedMeanwhile`.

**Cost.** None. Files that 0.4.0 has written for such a period still lack the region.
