# A session's own updates closed a row to it

Found by a model testing clients. Past its group's budget, a session incremented its own row five times, and was then refused a lock on it.

**Cause.** A row is hot by the number of its recent holds, whoever took them.

**Fix** (6754fe8). Lock requests name their session, which is part of protocol version 4. Past the budget, the leader records whose holds each row gets, and exempts a row's only user. Holds from before that count as others', so the refusal remains possible for 2 s after the budget is exceeded. Recording always would cost every hold a map lookup.

**Other places.** Waiting requests and transactions that become cross-region later use the same test.

**Test.** `TestOwnHoldsDoNotCloseARow`.
