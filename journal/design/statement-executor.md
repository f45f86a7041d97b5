# Session, transaction and executor

## Problem

`sql.Session` held the protocol's state, the transaction and the running statement. A forwarded statement ran in a second `Session` without a client,
which 23 tests of a nil pointer told apart. Three nested loops retried a failure, each with its own copy of the state to restore. The running statement
was a set of fields, so no statement could run inside another, as functions and triggers need.

## Design

[The implementation notes](../../docs/implementation.md#statements) describe the result. The decisions were:

- **The transaction decides on a retry, and its caller repeats.** Only the session knows which output it can retract, so the transaction
  asks it, through an interface of three methods. One `Savepoint` type serves a restart, a replay, `ROLLBACK TO` and an exception handler.
- **A frame holds a running statement.** The outermost frame and its arena are reused, so a point statement allocates no more than before.
- **A position in the write buffer gives visibility,** as PostgreSQL's command identifier does.
- **A function's signature declares its effects,** and the planner collects them once for each plan.
- **Only the outermost statement retries.** A conflict passes through every handler, since a nested statement cannot take a new snapshot alone.

## Results

| | 0.3.0 | After |
| --- | --- | --- |
| Methods of `Session`, and their files | 292 in 54 | 152 in 36 |
| Methods of `Transaction`, `Executor` and the forwarding worker | | 58, 32 and 16 |
| Lines of package `sql`, without tests | 8,771 | 6,036 |
| Lines of `sqltxn`, `executor` and `forward` | | 4,210 |
| Lines of `dml` with `escrow`, including [the event queue](row-event-queue.md) | 8,081 | 8,480 |
| Tests for the proxy session | 23 | 0 |
| Callbacks from a statement to the session | 5 | 0; it calls its executor through `exec.Host` |
| Retry loops of a client's statement | 3 | 1 |
| Instructions per checkout, in thousands | 127.5 to 127.7 | 127.4 to 127.7 |
| Allocations per checkout | 100 | 100 |

The checkout was six prepared statements on the in-memory store, whose work the figures include. Cachegrind counted the instructions in three alternating
runs, because the machine was too loaded for timings. The code grew, partly by nesting, trigger hooks and spilling, which are new.

The cases of `executor/nested_test.go` also run on PostgreSQL 15, as PL/pgSQL functions and triggers, with the same results.

## Mistakes

- The split first cost 2.1% more instructions. Removing work that each statement repeated recovered that.
- A `range` over a function allocated once per transaction block.
- The effect of `setval` was declared on the wrong one of its signatures. The server's tests found that.

## Limits

- A nested statement cannot be DDL or a utility statement.
- A plan that runs nested statements is never forwarded and assumes no key's absence, since its effects are unknown.
- Internal statements without output keep a small restart loop, in `RunSilentStatement`.
