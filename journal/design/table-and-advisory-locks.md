# Table and advisory locks

## The problem

In 0.2.0 `LOCK TABLE` excluded only other `LOCK TABLE` statements, on the argument that serializability orders everything else.
That was a wrong guess: an application locks a table so that it does not get `40001`, or to keep it still while it acts outside the
database. A transaction that read a table and then took an advisory lock also kept its old snapshot, a deadlock with a row lock
was never found, and 100 advisory locks took over 5 s.

## Excluding ordinary statements

Only the last option was built. The others were rejected by reasoning, so they have no measurements.

| Option | Verdict |
| --- | --- |
| Every statement takes a shared lock at the global leader | A cross-region round trip in each transaction |
| The locker takes span locks at the table's leaders | Readers take no locks, and a leader change drops them silently |
| Record the lock in the schema, which every transaction reads anyway | Each lock would invalidate all plans and fail all open writers. After the locker's own DDL it would wait for itself |
| Statements note their tables in the session; the locker commits a grant and then asks every node | Chosen. It is PostgreSQL's fast path, across nodes |

A node caches the grants for a second, and the locker's request drops that cache, so the locker waits for no timer. The second
matters only if a node does not answer. Waiting for that node would let one dead machine block `LOCK TABLE` for good, so the locker
marks its grant as fencing, and that node's writers fail at commit. A commit that is already past that check can still land; it is
serializable, but the locker may get `40001`.

The grants of table locks are under the read lease, because every statement depends on them. That costs the locker a round trip. If the
global log stalls in the middle of a renewal, statements wait for it, which can happen only while some table is locked.

| Virtual time, from the primary region | 0.2.0 | Now |
| --- | --- | --- |
| `LOCK TABLE`, one region | 80 ms | 82 ms |
| `LOCK TABLE`, five regions | 200 ms | 520 ms |

An ordinary statement sends nothing, but it is not free. `BEGIN; SELECT` by key`; COMMIT` on one node, 1,000 to a query string, took 9.2 to
9.4 µs before and 9.7 to 10.0 µs after (three alternating runs on a busy machine). Other changes of the transaction layer lie between
the two builds, so 0.5 µs is an upper bound.

## Many advisory locks

A grant waited for its commit timestamp to settle. Exclusion does not need that: a rival that misses the grant writes the same row and
is refused by the log's order. A release must still wait, or a `pg_try_advisory_lock` after it could return false. That change was
enough for one region. Across regions each lock is still a quorum round trip, so a query that only locks or unlocks now uses one commit.

| 100 locks in one query, virtual time | 0.2.0 | Without the wait | And in one commit |
| --- | --- | --- | --- |
| Lock, one region | 8.1 s | 0.1 s | 1 ms |
| Lock, five regions, from the primary one | 20.0 s | 8.0 s | 80 ms |
| Lock, five regions, from another | 24.1 s | 16.1 s | 243 ms |
| Unlock, five regions, from another | 25.1 s | 25.1 s | 317 ms |

`pg_try_advisory_lock` answers from the local replica, and its query runs again if the commit finds a lock taken. 100 of those, also under
an aggregate, take under 0.5 s from another of three regions instead of 15.8 s.

Separate statements stay at the middle column: each answer promises a lock that survives the loss of a region, which takes a quorum round trip.
Only a grant of all free locks to one session would avoid that. It was not built, because that session's crash would block every lock for 45 s.

## Deadlocks

The detector for row locks knows transactions, and these locks belong to sessions, which may have none. Feeding it sessions would have
put process IDs in every lock request. Instead a waiter follows the chain itself once a second, and lists the cluster's row locks only
if a blocker is in a long statement. A cycle counts when it is seen twice. Its latest waiter is the victim, so there is one.

A server-side retry releases row locks but keeps these, so it is tried only if the cycle runs through one of the victim's row locks.
Process IDs repeat after a restart, and a new session would find a cycle through its dead predecessor's grant, so a grant's owner has a random half.
The list of row locks has no columns, so a row wait is taken to be for every holder of the row whose mode could conflict.

## Vanished clients

Keepalive probes find an idle client that has vanished, but TCP sends none while output is unacknowledged. `TCP_USER_TIMEOUT` covers that,
but by tcp(7) it also ends a connection whose window stays full, such as `pg_dump` into a slow pipe. The server reads `TCP_INFO` every 5 s instead.
