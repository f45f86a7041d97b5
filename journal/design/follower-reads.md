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
