# A range move failed a reader with a learned lock

**Found by** a model that reviewed [the end of a move's wait for learned span locks](move-stalls-learned-span-locks.md), on real processes. A block only read, before and after a move, and nobody wrote.
Its second query got `40001` if it had learned a span lock, and succeeded if not. In 0.4.0 the move waited for that lock. A learned row lock had the bug regardless of that wait.

**Cause.** A snapshot from before a move is read at the former owner. The gateway routed the read there, and only then added the learned lock, so that group answered `NotOwner`.
The transaction took that to mean that its directory was too old, and discarded it. No group then served its snapshot.

**Fix.** A transaction takes no optional locks while it reads through an earlier directory.

**Cost.** If it then writes, its prepare validates those reads like any others.

**Remaining.** Under constant moves on real processes, 2 of 565 blocks that only read still got `40001`, against none of 860 without moves. That may be ordinary uncertainty (S5); it was not traced.

**Test.** `TestMoveFailsNoReaderWithLearnedLocks`.
