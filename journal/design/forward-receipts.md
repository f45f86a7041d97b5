# The outcome of a forwarded write

## Problem

A forwarded statement runs on the node that leads its rows. When that node died, every statement in flight ended in `40003`, although most had not
committed. The gateway knew neither the transaction's identifier nor its reply.

## Decisions

S28 in docs/safety-rules.md has the protocol.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is a late prepare refused? | By the time at which the request was sent. A leader refuses what its gateway has looked up, and what precedes its own leadership | By the leader's term, as first designed. The gateway would have to know the term, and a lost connection to a leader that stays could not be resolved. By a logged fence: one more command, and state in every checkpoint |
| Which group has the receipt? | The one that the gateway routed to. It takes part even without rows | Any participant. The gateway would have to ask and fence every group of the region |
| Where are committed receipts kept? | In two generations of a map, on every replica. A checkpoint has none, and its last prepare timestamp says which are missing | In the list of outcomes, which has no index. At 50,000 statements a second, a failover would scan it for each of 10,000 to 60,000 lookups (an estimate) |
| Which waits does the gateway repeat? | One commit wait, which covers S10, S17 and S27 | Telling them apart. A failover has usually outlasted all three |

A combined update logs one receipt: about 10 bytes for each statement, and one reply.

## Measurement

Nine processes in three regions, 120 clients of two regions that decrement one row of the third, and a kill of its leader: all 4,161 statements succeeded, and exactly
those were applied. Other work overloaded the machine.

`workload scenario flash-sale-kill --rate 400 --duration 12s --products 20000` on such a cluster sold exactly its 3,000 units, and no attempt had an unknown outcome.

## What remains

`40003` follows a commit that did happen if its reply is not in the receipt:

- A reply of over 1 KiB.
- `RETURNING` of a column under a hold, whose value is read after the commit.
- Rows that may come from a table with `read_replicas = 0`, if the statement also uses another table or calls a function.
- A region-durable commit, whose reply must also wait for the frontier.

It also follows while the home region is unreachable, since a lost request and a lost reply then look alike.

A statement that is in flight during a planned transfer of the leadership is sent again, which costs a round trip.
