# A recovery discarded entries that an unreachable witness had reported

**Found by** a model that built the interleaving which [an earlier entry](outdated-copy-cancels-refusal.md) had left as a cost.

**How it showed.** In virtual time, the only witness with a group's last 2 s was down when the group's region was recovered. The command went on with
`--accept-data-loss` alone, and a row was lost that was on that node's disk. It withheld the certificate, but blamed a witness that had lost entries.

**Cause.** Only the group's watermark showed that a copy was outdated, and only beyond 5 to 10 s.

**Fix.** The recovery also waits for an unreachable witness if the reachable logs end below the region's logged frontier, which proves that a witness had more.

**What remains.** Entries above the frontier leave no trace elsewhere. Witnesses in another lost region are not awaited, since two recoveries would wait for each other.
The plan names those nodes, and certifies nothing that they may have.

**Test.** `TestS20OutdatedSourceIsNotUsedWhileACurrentCopyIsUnreachable/short_lag`.

**Cost.** In that case the operator must start the node, with an empty disk if its own is lost, or decommission it.
