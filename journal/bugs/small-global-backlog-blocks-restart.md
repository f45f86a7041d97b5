# A nearly full node stayed unavailable after it had missed 1.5 MiB of global writes

**Symptom.** Found by a model testing [the check of a global replica's backlog](global-non-voter-fills-disk.md), which caused it. A global non-voter with less than half of its reserve free
missed one `COPY` of 1.5 MiB and 4 idle seconds. After its restart every read failed with `58R01`.

**Cause.** The size of the backlog was the mean entry size of the first batch times the number of missed entries. The global log has many small clock entries, so one large entry inflated it past the limit of 4 MiB.

**Fix.** A source that has the whole backlog sends its exact size with each shipment, and a backlog within the limit is always taken.

**Cost.** One more integer in each shipment, within the unreleased protocol version 4.

**What remains.** From reading: a voter that takes its backlog from Raft appends still extrapolates, so a nearly full one may refuse a small backlog of uneven entries until it has space or a snapshot.

**Test.** `TestSmallGlobalBacklogOfUnevenEntriesMayUseTheDiskReserve`.
