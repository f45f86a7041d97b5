# A row with an undecided write failed bounded-stale reads in a cut

**Symptom.** Found by a model testing faults. If a region was cut off between a local prepare and its outcome, bounded-stale reads of that row from other regions failed with `58R01`.

**Cause.** The read steps to just below the prepare. Only the replica's closed timestamp was [pinned](../design/partitioned-reads.md), so the schema and the joined rows
were soon unreadable at the lower one.

**Fix.** A stalled replica also pins the timestamp below its oldest undecided local prepare. A read that meets a prepare older than the flush delay steps there, if its bound allows.
A replica still answers only for a timestamp whose state it knows (S4). A pin for each prepare was rejected: a busy group has thousands, and each pin is a storage snapshot on every replica.
Pending global writes need none, since the global log decides them.

**Cost.** One more pin for each stalled group. Each such read visits the group's undecided prepares.

**What remains.** A bound that ends between the oldest prepare and the row's own can still fail.

**Test.** `TestStaleReadOfAPartitionedRegionStepsBelowAnUndecidedWrite`.
