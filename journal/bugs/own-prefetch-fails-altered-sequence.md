# A block's own draws failed its `ALTER SEQUENCE`

Found by a model testing the fixes to transactions. A single client inserted 20 serial rows, altered the sequence, inserted again, and got `40001` at `COMMIT`.

**Cause.** Its draws had started the reservation of the next block. Since 2bd6b8d the commit requires the position that it read, before that had finished.

**Fix.** The first call after `ALTER SEQUENCE` waits for the node's reservation in progress.

**Test.** `TestOwnPrefetchDoesNotFailAnAlteredSequence`.
