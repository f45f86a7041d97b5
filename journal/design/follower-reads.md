# Fresh reads at followers

## Problem

Every default read of a regional row went to the leader: 7 remote calls per checkout with three nodes, and 12 with nine. At the leader, reads of best sellers
then waited for logged prepares, 0.6 to 0.95 times per checkout. With 1 ms between zones, the product page missed its 5 ms long before the CPU was full.

A design must keep three properties:

1. **Freshness.** A read has every commit that was acknowledged before it began, and every commit that such a one follows.
2. **No step back.** If a read has returned a write of a row, so does every later read of that row, at any replica.
3. **One snapshot** for all reads of a transaction.

## Options

| Design | Verdict |
| --- | --- |
| (a) Leases for all voters. The gateway reports a commit to all of them before it acknowledges, and each skips the prepare until then | Breaks (2): the report reaches one voter before another. The model finds that within a few seeds |
| (b) Local commits take effect 10 ms in the future, and every voter reads at its clock | Every commit waits 12 ms, and it needs a new clock bound within a region. Timed below |
| (c) Leases for all voters, for rows without a recent write. Only the leader skips prepares | Chosen. S25 to S27 |

No design lets two replicas answer for a changing row without a wait: the row would have to change at both in the same instant. So (c) sends those
reads to one replica, and makes that one never wait. Chain replication with apportioned queries divides reads in the same way.

## Proof

A **commit wait** lasts until some HLC is E + D past a timestamp, where D is 20 ms. Let a transaction begin with the snapshot R and the uncertainty limit L. L is at least
every HLC at that instant. So its **floor**, L - E - D, is at least every timestamp whose commit wait has ended.

**Lemma 1. A follower that serves the transaction under the grant G has every entry that was released before it began.** G is above the floor, so no HLC had reached
G + E + D. If the entry precedes G's batch, the follower had it when it accepted G. If the same leader proposed it later, that leader released it only after the follower's
acknowledgement, which follows the publication of the entry to readers. No later leader had served: after a transfer the predecessor's HLC is past G + E + D, and an elected
leader waits until its own is E + D past its floor of S3, which is at least G. A follower that restarts has no grant. One that is paused, cut off or removed needs no rule, since the reader's
limit decides whether a grant is valid. No monotonic clock is involved.

**Lemma 2. No client knows of a write whose entry is unreleased.** The leader replies to a prepare, and tells other groups of it, only after applying it. A decision and a commit record
follow those replies. A follower or a read replica may apply the entry first, but shows only versions at or below a published closed timestamp, which follows the release.

**Freshness and no step back, at a follower.** By the lemmas it has the prepare of each write that a client knew of, and that write lies at or below L. The write is in an unapplied entry, is undecided,
or is a version. The follower refuses unless it is a version that the result includes. An undecided global write counts unless the node's global log is closed through L. Conversely, what the follower returns is closed.
So the leader has its outcome and does not skip it, and the leader's clock has passed it, as S5 needs.

**At the leader.** A skipped prepare P has no outcome there, at an instant after the transaction began, and P is above the floor. Its gateway acknowledges it and releases its locks
only after the leader has confirmed the report, or after the commit wait, which has not ended. The leader does not answer other groups or a gateway that has lost the reply, so none of them decides P.
Other replicas of the group learn the outcome from this leader's log. Another group may already show P, which the guarantees allow until the acknowledgement.

**One snapshot.** The follower has every write through G, and none of its rows changes between `LastChange` and G. So its response holds for that interval, capped at R. A leader's holds up to just below
the skipped prepare. The gateway intersects the intervals as for [S18](reads-below-prepares.md), and checks its reads at the leaders if nothing is left.

**No acknowledged commit X follows a commit P that the transaction lacks.** P is above the floor. If a lock orders X after P, then P had released it, so P was released and reported in all its groups.
If only the log orders them (the reads of a one-phase P), the release of X includes P. A hold cannot rely on P, and a read at commit cannot follow it, while P keeps its locks (S10, S11).
If time orders them (S8, S16, S17), X or a predecessor of X lies above P and has ended its commit wait, so P is below the floor.

**Moves.** An unapplied step makes the follower refuse every read. The target acquires a range only after the source has released its step, so by Lemma 1 the source's followers refuse from then on.

`TestFreshReadModel` checks these claims on a model with reordered and lost messages, skewed clocks, paused followers and elections. `TestFreshReadModelNeedsEachRule` finds
a violation without each of ten rules. The model has no moves or membership changes. `TestFreshReadsUnderFaults` checks the three properties on the real code, in virtual time.

## Wrong guesses

- A lease on the monotonic clock, like the leader's, looked sufficient. But a follower cannot know the `ValidThrough` of a prepare that it has not received. With clocks E apart, a price change
  can be acknowledged at the instant of its timestamp, while an order at the old price is still on its way. Only a longer commit wait excludes that. The lease then needs no second clock, and lasts 74 ms instead of 417.
- Raising a commit's timestamp above the followers' reads would make those exact. Recovery must find the same timestamp in the logs, so it cannot depend on acknowledgements.
- A follower cannot use its own clock as the observed timestamp of S5. The leader's may have passed a global commit, and shown it.

## Costs

| Cost | Size |
| --- | --- |
| Global commits, schema changes included, also on one node | 20 ms more. A price change in one region went from 121 to 140 ms |
| Failover of a regional leader | 74 ms more |
| Local commits | Wait for the slower follower's sync. With an often-read row they take one more round trip |
| Failure of a follower | One stall of its groups' writes, of about 0.1 s |

## Results

**Reads take half as long, but these runs show no gain in the rate at the objective.** The checkout misses first, and it is about 2 ms slower.

`test/benchmark/fixed-rate.sh` ran three nodes on 6 cores at 2,200 checkouts a second, for 15 s on 50,000 Zipf products. Two clusters ran at a time on an otherwise idle machine, and shared its disk.
"Before" is 39d6ae3f, and alternated with the others. [A patch](follower-reads-variants.patch) to 83df09bc selects the variants. Figures are medians in ms, with ranges.

| Variant | Runs | Product page p50 | p99 | Checkout p50 | p99 | CPU per checkout |
| --- | --- | --- | --- | --- | --- | --- |
| Zones, before | 9 | 1.9 (1.8 to 3.3) | 5.2 (4.6 to 216) | 14.1 (13.5 to 23.7) | 23.9 (21.1 to 247) | 2.20 (2.12 to 2.52) |
| Zones, (c) without S27 | 3 | 0.9 (0.9 to 1.0) | 4.7 (4.5 to 5.4) | 15.1 (14.7 to 15.9) | 26.1 (24.4 to 32.1) | 2.21 (2.15 to 2.28) |
| Zones, (c) | 3 | 0.9 (0.8 to 0.9) | 4.4 (3.6 to 4.6) | 16.4 (15.2 to 16.5) | 30.1 (25.2 to 32.2) | 2.30 (2.16 to 2.33) |
| Zones, (b) | 3 | 0.8 | 4.0 (3.8 to 4.5) | 21.3 (21.1 to 21.4) | 27.5 (26.9 to 28.7) | 2.13 (2.05 to 2.15) |
| No zones, before | 3 | 1.1 (1.0 to 1.2) | 3.3 (2.9 to 4.4) | 8.8 (8.3 to 10.0) | 15.9 (14.4 to 19.6) | 2.04 (1.95 to 2.14) |
| No zones, (c) | 3 | 0.7 (0.7 to 0.8) | 2.4 (2.3 to 2.5) | 9.6 (8.9 to 9.9) | 17.1 (17.1 to 17.9) | 2.02 (1.87 to 2.04) |

- The prototype of (b) has the real waits, but only assumes its clock bound of 2 ms. It returned 109 to 116 stale reads per run. No other variant gave a wrong answer. (a) was not timed.
- S27 moves latency from product pages to checkouts. It pays only while the product page is the first to miss.
- Before holds were deferred, two pairs of runs on a shared machine, at 800 and 900 a second on 4 cores, were more favourable. The product page's p99 fell from 5.0 and 6.0 to 2.4 and 3.5 ms,
  and the checkout's from 29.7 and 35.4 to 27.1 and 30.3.
- The expected saving of CPU did not appear. The cause is not known. Nine nodes, five regions and sustained rates were not measured.

## Reads in blocks

A block's first queries use a follower too, once 64 blocks in a row that began with the same statement have committed writes on this gateway. A block that only reads
resets that count, because it could get `40001` more often. A conflict after such a read raises it to 1,088.

The block keeps its snapshot R, and has the query's validity interval, which ends at the lease G. Everything that it learns must hold at G:

| Event | Rule |
| --- | --- |
| A later read | Its last change is at or below G. Otherwise the snapshot moves, which checks the follower's rows at their leader |
| A hold | The leader shows its conditions true at G, with or without each change through R + E. A deferred hold needs a row that is unchanged since G |
| The commit | Each prepare validates the follower's rows from G |
| A block that outlasts the flush | G is pinned, so that values can be compared from there |
| A kept page, or the merged reads of a bulk transaction | They keep G as their timestamp |

G only falls before the first lock or write, since a hold has no interval. A leader skips no prepare for a block, which would only fail its commit.
We first meant to lower the snapshot to G. That breaks S6: a global change above G may already have been read elsewhere.

`TestRoundTripsOfEveryDesign` fell from 6, 5, 6 and 6 round trips to 4 for `standard`, 4 for `warehouse`, and 5 for `marketplace` and `storefront`.
Contended tests rarely train the predictor. So the random SQL histories and the simulation also ran once, on 8 seeds, with every block treated as a writer, and found no violation.

## Not built

- Placement divides only groups whose leader is busy. It does not relieve a follower that serves most of a group's reads.
