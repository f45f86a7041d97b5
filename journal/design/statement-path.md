# From the socket to the plan

## Problem

A checkout with its queries is 21 statements in 2 ms of server CPU. Parsing them with PostgreSQL's grammar takes
about 1.3 ms, most applications have no retry loop, and many inline their literals.

## Protocol

`pgproto3.Backend` allocates for every Bind, and hides both buffers. The session needs the output buffer, to retract
what a failed attempt wrote, and the input buffer, to see whether `Sync` follows an `Execute`. So the messages of the
hot path have their own codec, and pgproto3 encodes the rest. The look-ahead blocks: a client may expect nothing before it
sends `Sync` or `Flush`, and looking only at bytes that had arrived would make forwarding depend on packet boundaries.

`go test ./internal/pgwire -run XXX -bench Statement -cpu 1`: a whole node, in-memory sockets, client included, one run
on a heavily loaded machine.

| Statement | Time | Allocations | Of those in pgwire and sql |
| --- | --- | --- | --- |
| Prepared `SELECT 1` | 3.4 µs | 5 | 0 |
| Prepared point read | 5.4 µs | 8 | 0 |
| The same with its literal inlined | 5.9 µs | 9 | 1 |
| The same with an unnamed `Parse` each time | 7.3 µs | 11 | 3 |

Go's poller makes a second `read` per request, which finds nothing. Avoiding it means running the connection inside one
`RawConn.Read` callback. That was not built: under the mix all reading, that call included, was under 10% of the profile.

## Inlined literals

Replacing every literal is wrong for `ORDER BY 1`, `numeric(10,2)`, `interval '1 day'`, and for expressions that `GROUP BY`
or `ON CONFLICT` must match. Deciding from the neighbouring tokens cannot be shown to be right. Instead the lexer computes a
shape, the text without its literals. The first statement of a shape is parsed, and an allow-list over its tree marks the
literals that are plain operands. Each keeps the type that PostgreSQL gives it (`int4`, `int8`, `numeric` or unknown), and
the types are part of the plan's key. On any planning error the original text is planned, so messages and positions are exact.

At first so was every statement on a table whose partial or expression index has a literal. Now the planner names the parameters
that might match such an index, and only those go back into the text. `BenchmarkApplicationStatements` found that cliff and four
others among 14 common statements (µs per execution with inlined literals, runs of 10,000 on a heavily loaded machine).
Allocations fell from 236-440 to 7-20 per execution:

| Literal | Prepared | Inlined, before | After, two runs |
| --- | --- | --- | --- |
| Beside a partial index's condition | 9 | 130 | 13, 13 |
| In `SELECT EXISTS (...)` | 10 | 88 | 28, 15 |
| In `unnest(ARRAY[...])` | 11 | 172 | 15, 16 |
| In `SET c = CASE ...` | 22 | 176 | 33, 63 |
| In `INSERT ... SELECT` | 31 | 146 | 97, 65 |

The first version put literals back with the session's one normalizer. In a replay that overwrote the literals of the running
statement, which then stored another statement's value. The random SQL histories found it; a second normalizer fixes it.

Other literals of a select list stay in the text: `SELECT 1/0 FROM empty` must still fail, and `GROUP BY` must still match them.

## Retries

Rewinding the input to the start of the transaction would have to undo `Parse`, `Bind` and `Close`. The session instead records
each execution with its parameters and the offsets of its output, and splices new output between the messages that it keeps.
The first version forgot that `currval` is state too: a retry saw the failed attempt's value.

A forwarded statement cannot be cancelled without making its outcome unknown. So the home region bounds it at 2 s, and
then declines it, as it does one that needs session state. The gateway runs a declined statement itself.

## The parser's limits

The depth guard uses the Go lexer, as `pg_query.Scan` costs a message per token. A disagreement between the two
could hide nesting inside what the guard takes for a string, so a fuzz test compares them. It found two at once:
pg_query, unlike PostgreSQL, does not continue a string across a `--` comment, and `0$b$` starts a dollar quote.

A 1 MB statement of a million tokens took a node to 860 MB. Large statements therefore share a budget per node.

## Advisory locks

Holding a row lock in a side transaction would be quick, but a leader change drops it silently, and two migrations would run
at once. They are leased rows in the global group instead: 290 ms to lock and 350 ms to unlock, in one run on the default topology.
[table-and-advisory-locks.md](table-and-advisory-locks.md) continues this.
