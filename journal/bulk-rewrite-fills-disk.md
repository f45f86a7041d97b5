# The rewrite of a bulk transaction filled the disk

**Symptom.** Found by a model testing storage.
An acknowledged `COPY` of 1,150 MiB left 490 MiB free on two voters, which then exited with a full disk.

**Cause.** The reserve was checked only for the staged chunks. The rewrite stores every row again before compactions free those.

**Fix.** After staging, the gateway asks each reachable voter to reserve the uncompressed size of the rows, and fails with `53100` if one refuses. A
reservation counts as used space for other writes, and shrinks as chunks are rewritten. A restart forgets it, so the background rewrite also pauses
below half of the reserve. Reads apply the chunks meanwhile.

The pause had no effect at first. When the last chunks and the commit shared a flush bucket, the next flush took those chunks for changed, and
rewrote the whole overlay at once. It now ignores a chunk without a version in memory.

**Cost.** One round trip to the voters per bulk commit (to all nodes for a global table), and a new method between nodes. Compressible rows are refused
earlier than necessary.

**What remains.** A flush still rewrites the chunks whose keys it changes, whatever the free space. A model testing this fix found that an admitted `COPY` can
still fill the disk, probably with the output of compactions, and that the reservation of compressible rows refuses other writes for seconds.

**Test.** `TestBulkTransactionReservesDiskSpaceForItsRewrite`.
