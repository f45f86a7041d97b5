# Open: packet loss refuses a statement of many remote lookups

Found by a model testing [the fix for stalled lookups](late-refusal-after-slow-read.md), which made it more frequent. Statements in a block made 100 lookups each,
over round trips of 200 and 240 ms. No node or link was down.

| Loss | `unavailable_timeout` | `58R01` before the fix | With it |
| --- | --- | --- | --- |
| 5% | 5 s | 0 of 24 | 4 of 28 |
| 5% | 2 s | 7 of 28 | 90 of 95 |
| 2% | 2 s | 0 of 16 | 2 of 17 |

**Cause.** On such a link one retransmission takes `minStallDelay`, so `addLookupDelay` counts it in full. Round trips have already used half of the timeout,
and the sum starts again only after a whole timeout without a stall.

**Test.** [packet-loss-refuses-long-statement.py](../test/knownissues/testdata/clients/packet-loss-refuses-long-statement.py).
