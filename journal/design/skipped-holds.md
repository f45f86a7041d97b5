# Queries that skip a hold while the global log is stalled

**Designed and checked with a model, but not built.** Product pages of best sellers still wait for about 1 s when the global leader fails.

## Problem

A best seller nearly always has the hold of a cross-region checkout. A query ignores that hold once its node's global log is closed beyond the snapshot.
When the log stops, the query waits ([global-failover.md](global-failover.md)), against an objective of 100 ms. No election reaches that: it takes four round
trips to a quorum. And a node cannot tell a dead global leader from its own isolation, in which the checkout commits elsewhere. So the query may skip the hold only if
the checkout waits for that node.

## The design, and what the model changed

`test/models/skipped_holds_test.go` visits every interleaving of one checkout, a price change of its product, a transaction that reads its order in another region,
a change of the stock's leader, and the ends of read leases. A query must reflect every acknowledged commit, every commit that such a one follows, and what an earlier
query of the row has shown ([follower-reads.md](follower-reads.md) keeps the same properties).

| Rule | In the first design | Shortest wrong history without it |
| --- | --- | --- |
| The gateway acknowledges after the stock's leader has confirmed the record, or its lease has ended | Yes | The checkout is acknowledged, and the leader lacks the record |
| A leader skips only within a lease of its global log | Yes | The gateway outwaits a lease that the leader ignores |
| A read replica shows a global commit only once its leader has the record | Yes | The replica shows it, and the leader then skips it |
| A new leader skips no hold of its predecessor | As a wait for the global log | The old leader shows it, and the new one skips it |
| **All** regions release the checkout's locks only after the confirmation | Only the stock's region | Another region acknowledges a transaction that has read the order |
| A leader skips no hold whose transaction has read an announced row | **No** | The checkout commits between the announcement of a price change and its record. That change follows it, and is acknowledged |

With all six rules no query is wrong. **The first design was unsound in the last two cases.** The model has no timestamps, moves, recoveries or tables
with `read_lease = off`, and its query reads one row. So it refutes rule sets, but does not prove this one for the code.

## Why it is not built

Every cross-region checkout would pay, always. These costs are calculated, not measured:

| Rule | Cost |
| --- | --- |
| Confirmation | One more call between regions. Its reply leaves the stock's leader by about the commit timestamp, and takes up to 120 ms, against a commit wait of 74. So the farthest pairs, which are already the slowest, take up to 46 ms longer, and meet another chance of a retransmission |
| Release | A message to each participant. Exact locks in other regions last a further round trip at worst, and 2.4 s longer if the stock's region is cut off |
| Announced reads | Each hold carries the global keys that its transaction has read. A transaction that reads another one later must prepare again, a round trip |

The alternative to the last rule is to refuse a checkout that has read an announced price. That lengthens the time in which a price change fails
it by the announcement's round trips, and those retries already decide the p99 of cross-region checkouts ([export-frontier.md](export-frontier.md#measurements)).

The gain is one stall of about 1 s for each failure of the global leader, on rows with such holds. A planned restart has no stall. A page that can use
`max_staleness` has none either, since it reads below the hold.
