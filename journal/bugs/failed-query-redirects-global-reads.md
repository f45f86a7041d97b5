# After one failed query, a bounded-stale block could not read global rows that its node had

Found by a model testing the lock fixes. After a restart of the client's node, a block got `58R01` for a cut-off region and rolled back to a savepoint.
Its later global reads then went to the global leader, and got `58R01` if that was unreachable too.

**Cause.** A regression of [the comparison at the global leader](restart-fails-stale-block.md). It set `readsGlobalAtLeader` for the rest of the transaction, even if the snapshot did not move.

**Fix.** `lowerSnapshot` restores the flag when the move fails or is refused.

**Elsewhere.** The other caller, `checkResponses`, sets the flag only when the node cannot serve a statement's own global read.

**Cost.** Each further attempt to move asks the client's node first. Not measured.

**Test.** `TestFailedMoveOfAStaleBlockKeepsGlobalReadsLocal`.
