# A transaction remembers that it has discarded a statement

**Problem.** Five callers [dropped the error of a restart](../bugs/dropped-restart-loses-writes.md), and the statement committed without its earlier writes.
Each had a good reason to ignore an error: it evaluates an expression that the statement may never need.

| Option | Result |
| --- | --- |
| Each caller passes the restart on | Rejected. The next caller that ignores an error loses writes again |
| The transaction fails until the next `BeginStatement` | Rejected. A statement that drops the error of its last read succeeds, and the next statement of the block clears the failure |
| The transaction fails until `AcknowledgeDiscard` | Chosen. Only the three retry loops call it. A `BeginStatement` without it fails the transaction with `40001` |

`exec.Cursor` asks the transaction after its start and after each row, so no row or error that follows a discard reaches a client or a function. Each
statement of a client asks again at its end, which covers those without a plan.

**Other errors.** A conflict, a deadlock, and a full disk or memory already failed the whole transaction. `ErrRowsTooLarge`, `PartitionedError`, `ForwardError`
and a lock timeout leave the reads and writes as they were. The exception was the lock wait after a lost race for a key, which follows a discard. Its error is
now kept too. A client gets it unchanged. A handler cannot continue from it, so the statement restarts, and can then wait for `lock_timeout` a second time.
