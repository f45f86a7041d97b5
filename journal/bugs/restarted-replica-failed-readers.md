# A restart of a read replica failed long readers and backups

Accepted in [protocol-review.md](../measurements/protocol-review.md), and reproduced by a model testing progress. A backup or an old block got `40001` after another node restarted.

**Cause.** The restarted replica lacked the pinned versions, and the reader answered that by moving its snapshot.

**Fix.** It reads at the leaders from then on, and moves its snapshot only if a leader lacks it too.

**Test.** `TestLongReaderOutlastsTheRestartOfItsReadReplica`.

**Cost.** The rest of that transaction's reads of other regions cross the WAN.
