# A range move stalled blocks with learned span locks

**Found by** a model whose load of queue workers committed nothing in a region for 5 to 10 s at a time, while moves lasted up to 64 s. On three nodes, 60 clients with short blocks had two gaps of 9.9 and 9.8 s in 20 s.
Two blocks that each ran `SELECT max(number)` and an `INSERT` took 8.5 s beside a move, and 0.02 s without one. 0.4.0 took 8.4 s.

**Cause.** A move waits for bulk transactions, and delays new ones for up to 10 s. The leader recognized those by `LockSpans`, which a [learned lock](../../docs/contention.md#learned-locks) sets too.
So one open block stopped all others with that lock, in any part of the range. If one of those had a row that the first needed, no detector saw the cycle, since the delay is no lock wait.

**Fix.** The request for a learned span lock has `AllowsMove`, under cluster version 6. The longest gap of those 60 clients fell to 0.4 s in three runs, and their commits rose from 535 to about 1,300.

**Cost.** A move now drops such a lock, as it does a row lock, so a block that writes across the move can get `40001`. The request has up to five more bytes.

**Remaining.** Two bulk transactions still form that cycle for up to 10 s. An insert of 4,096 ordered keys counts as one. Two ideas were rejected by reading:

- Admitting every transaction that has locks would admit all bulk ones, so the move would fail them after five minutes.
- Ending the delay while an awaited transaction waits for a lock misses waits in other groups.

**Tests.** `TestMoveNeitherAwaitsNorDelaysLearnedSpanLocks`, and the expected failure `TestMoveBesideBulkTransactionsStillGivesAStall`.
