# The rewrite of a bulk transaction filled the disk

**Symptom.** Found by a model testing storage.
An acknowledged `COPY` of 1,150 MiB left 490 MiB free on two voters, which then exited with a full disk.

**Cause.** The reserve was checked only for the staged chunks. The rewrite stores every row again before compactions free those.

**Fix.** After staging, the gateway asks each reachable voter to reserve the size of the rows, and fails with `53100` if one refuses. A
reservation counts as used space for other writes, and shrinks as chunks are rewritten. A node that has missed it, or has restarted, reserves the size of the
remaining chunks instead. The background rewrite also pauses
below half of the reserve. Reads apply the chunks meanwhile.

The pause had no effect at first. When the last chunks and the commit shared a flush bucket, the next flush took those chunks for changed, and
rewrote the whole overlay at once. It now ignores a chunk without a version in memory.

A model testing this fix found that the uncompressed size of compressible rows refused other writes for seconds on a mostly free disk. The gateway now compresses the
rows in blocks, as the store will, and reserves one and a half times the result, at most their uncompressed size. Exempting small writes from the reservation was
rejected, because they could then take the space of an acknowledged commit. The same model found that [compactions still filled the disk](admitted-writes-fill-disk.md).

The reservation after a restart at first made a disk of unknown size count as full, which `TestSQLHistories` found.

**Cost.** One round trip to the voters per bulk commit (to all nodes for a global table), a new method between nodes, and one more compression of the rows.

**What remains.** A flush still rewrites the chunks whose keys it changes, whatever the free space. That matters only to a voter that was down during the commit and
lacks the space, or that restarts during an update of a few columns of wide rows, whose chunks are smaller than the rows.

**Tests.** `TestBulkTransactionReservesDiskSpaceForItsRewrite`, which also follows an admitted transaction to the end of its rewrite,
`TestRestartedNodeReservesDiskSpaceForAnUnfinishedRewrite` and `TestCompressibleRowsReserveTheirCompressedSize`.
