# Packet loss refused a statement of many remote lookups

Found by a model testing [the fix for stalled lookups](late-refusal-after-slow-read.md), which made it more frequent. Statements in a block made 100 lookups each,
over round trips of 200 and 240 ms. No node or link was down.

| Loss | `unavailable_timeout` | `58R01` before that fix | With it |
| --- | --- | --- | --- |
| 5% | 5 s | 0 of 24 | 4 of 28 |
| 5% | 2 s | 7 of 28 | 90 of 95 |
| 2% | 2 s | 0 of 16 | 2 of 17 |

**Cause.** On such a link one retransmission takes `minStallDelay`, so `addLookupDelay` counted it in full. Round trips had already used half of the timeout,
and the sum starts again only after a whole timeout without a stall.

**Fix.** Stalls count in full only while most lookups of the statement have stalled. Otherwise they share the limit of the round trips, earlier ones included.
At 5% loss, 16 clients with statements of 40 lookups had 12 of 54 refused at 2 s and 1 of 45 at 5 s, against 9 of 51 and 1 of 48 before stalls counted.

**Elsewhere.** The delays of handshakes and locking reads, and a replica's transit wait, already share that limit.

**Cost.** A statement of which at most half of the lookups stall can again succeed after the timeout. Loss that delays most lookups still counts in full:
with 60 clients on one link at 5% loss and 2 s, two runs refused 38 of 120 statements, against 19 before stalls counted. The gateway cannot tell that from a stalled node.

**Test.** `TestStalledLookupsExhaustTheTimeoutOnlyAsAMajority`.
