# Sequence calls waited too long

Found by two models, testing schema changes and histories.

**A wait without end.** A transaction that wrote, read `last_value` and called `setval` conflicted with that call, which commits separately. Its third attempt
locked the row, and `setval` waited for it. `last_value` and `pg_sequences` are now read outside the transaction, as in PostgreSQL. A backup still reads
them at its snapshot. `TestLastValueConflictsWithNoSequenceCall` shows it.

**Late refusals.** During a cut, a table's first serial insert was refused after 10.6 s instead of 5 s. The separate transactions had the default timeout and
did not count toward the statement's. They now share it. The first attempt at this still took 3.5 s instead of 1 s inside the cut: a block is reserved in the
background for all sessions, and the waiter's periodic check read a row under a read lease. It now reads the state row, which has none. A plain timer was rejected,
because it would count the queue of other nodes' reservations as unavailability.
`TestUnavailableTimeoutBoundsTheFirstSerialInsert` and `TestUnavailableTimeoutBoundsTheWaitForASequenceBlock` show it.
