# The history checker

## Problem

Strict serializability must be checked from outside, over predicates and escrow updates, without trusting the server's timestamps.

## Options

A search for a linearization (Porcupine) is exponential in the number of concurrent transactions, and multi-row transactions cannot be
partitioned by key. It was not tried. Lists with unique elements, as in Elle, reveal the version order directly, so the check is cycle
detection in linear time.

## Decisions

- **Escrow.** Decrements commute, so a counter's value does not say which were applied. Each reservation also adds its own power of two
  to a second column. The statement is still an escrow update, and a read reveals the exact set.
- **Predicates.** Rows start absent and the active keys keep moving. A range or index read records every key that could have matched, so a
  phantom is an ordinary anti-dependency.
- **Two graphs.** A read-only transaction may see the later of two concurrent writes without the earlier. One graph with real-time edges
  would reject that. All transactions go in a graph without them, writers in a graph with them, and freshness is checked per row.
- **Follow-ups.** Skew reorders only transactions that are closer together than the skew. With 50 closed-loop clients a 20 s run completed
  only 5,500 transactions, most time being WAN waits. Half of the commits are now followed at once by a read or write through another node.

## Evidence that it detects anomalies

Each check has a planted anomaly in `check_test.go`. Against PostgreSQL 15.18 at READ COMMITTED the first 4 s run produced a
cycle: a read-only transaction saw a transaction's list element but not its reservation. At REPEATABLE READ, 20 of 20 tests found a cycle
and no other kind of violation, as snapshot isolation should.

One false alarm: a bounded-stale read at the start of a run found no counter row, correctly, because its timestamp preceded the insert.

## Cycles in PostgreSQL at SERIALIZABLE

1 of 28 runs of 3 s reported a cycle, and 8 of 252 further runs did. They are not false alarms. All 8 have one shape: T1 reads a row without
T2's element, so it precedes T2, and a transaction without writes sees T2's element but not T1's. Each edge is visible in the values that the
clients received, none is a real-time edge, and all three transactions committed. So PostgreSQL 15.18 occasionally permits the read-only
anomaly. The cause inside PostgreSQL was not established.

A wrong guess was its optimization for declared `READ ONLY` transactions: with plain `BEGIN`, 3 of 120 runs still had the cycle.

The reference test first omitted every transaction without writes that ran concurrently with a writer of a row that it read. That could
not have exposed a wrong edge of such readers, however frequent. It now omits at most five, each on a cycle and each missing a write that was
unacknowledged at its start. The rest must pass every check, strict serializability included.
