# A single node without its log ran and answered nothing

**Found by** a model that tested 0.4.0.

**How it showed.** After the deletion of `wal`, a cluster of one node kept running, served no statement and logged no error.

**Cause.** The check of an only copy refused an empty log directory, but took an absent one for a new node, which waits for its peers to refill it.

**Fix.** An only voter whose store has data refuses both. A cluster of one node also refuses to start without its log if the store is gone too.
The same survey of all files found that `notifications.end` had no checksum. It has one now; release 0.4.0 reads that file as after a crash.

**Test.** `TestOnlyCopyWithAnyDamagedFileKeepsItsRowsOrStopsUnchanged`, which also fails if a node has a kind of file that it does not damage.
