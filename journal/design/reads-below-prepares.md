# Reads below prepares

## Problem

A read at a leader waited for every local prepare on its rows. With Zipf products 4 to 6% of regional reads did, for 1.6 to 2.2 ms at the
median and 7.5 to 12.6 ms at p99. That alone put the product page's p99 near its objective of 5 ms. Most of the wait is the prepare's way
through the log: the proposal interval, a round trip and a sync.

## The rule (S18)

A read at snapshot R **skips** a prepare P with prepare timestamp p if all of these hold:

1. The reader is a single read-only statement that has not restarted, and has neither fixed nor reported its snapshot.
2. At an instant after the reader began, this leader had its lease, had not applied P, and had sent no closed timestamp at or above p.
3. R is at most V, and P's transaction has neither assignments nor a dependent attempt. V is P's `ValidThrough`, lowered below any global
   commit that its reads may precede: only a one-phase prepare can have one below its `ValidThrough`.

Let U be the lowest skipped p at or below R. The gateway accepts a response only while every change that any read of the transaction
reflects lies below U. Otherwise it checks its reads at R, which waits for P, and restarts the statement if P committed.

## Proof

**P was unknown when the reader began.** By (2) and S3 no other leader had served. A gateway learns that P is logged from the reply that
follows this leader's apply, or from a query, which is answered "not ready" until then. So P's transaction was not acknowledged, and no
participant had its outcome. A follower or read replica can apply a one-phase P before the leader does, but it serves only at or below its
closed timestamp, which was below p. That stays true of the reader's start, so a read that first waits for an older prepare keeps its right
to skip P. A new leader applies all earlier entries before it serves, so it skips only its own proposals.

**One snapshot (S4).** P commits at or above p. Each response holds for all timestamps from its `LastChange` to R, or to just below the
prepare that it skipped. `LastChange` covers versions, deletions, the flush threshold, what a range move brought without versions, and the
cached schema version. A read from a pin reports its own timestamp. The gateway keeps U - 1 in all these intervals, whatever their groups,
global tables included. So the query returns exactly the database at U - 1, and timestamp order is a serial order. When the snapshot moves,
as it does before a read of another region or before rows are streamed, skipping reads count as reads at U - 1 and are checked. So are those
of an earlier statement, if a caller runs another after all.

**Freshness (S5), and no step back in time.** Every request still names R and its uncertainty limit, so a read reflects all that it did
before, except skipped prepares. Nobody had been told of those, or had read them.

**The snapshot can include every acknowledged commit.** It could not if a commit X that was acknowledged before the reader began had to
follow P. If locks or a read order X after P, then P was logged first. If time does (X overwrites a global row that P read, S8, or has a
hold that P preceded, S16), X lies above V, and was acknowledged only when every clock had passed it, so R > V, against (3). The same holds
along any chain. Concurrent assignments (S17) are ordered by time without such a bound, which is why (3) excludes them.

## Options

| Form | Verdict |
| --- | --- |
| Ignore the prepare, as the first prototype did | Not serializable: a second read may see the other half of the commit |
| Lower the snapshot to p - 1 | Global reads have no uncertainty check, so they could miss an acknowledged price change. Earlier reads need a check, which costs a call |
| Keep the snapshot, and track the interval in which all reads hold | Chosen. It needs no further call, and works for any number of reads and groups |
| Also skip in longer transactions | A writer that skipped P is certain to fail its validation. A read-only block would get `40001` when its snapshot next moves, which waiting often avoids |
| Also skip logged prepares | The gateway acknowledges without telling the leaders first. That would add a round trip to every commit |
| Never close an unapplied prepare, in place of the last part of (2) | Delays every fresh read from another region by a log round |

## Wrong guesses

- "Not applied at the leader" looked sufficient. It is for several groups, but a read replica can show a one-phase write first.
- The first proof stopped at one snapshot and per-row freshness. A prepare that stalls for longer than a price change takes would then
  have been skipped, although that acknowledged change follows it. Hence (3).

## Results

With a temporary counter, one region and Zipf products on an overloaded machine, 17.0 and 15.8% of the leader's snapshot reads waited without the
rule, and 9.7 and 10.9% with it. The two variants reached different rates, so this is only a rough comparison.

**The effect on the rate at the objective is not measured.** Three alternating 60 s runs on 6 cores offered 2,800 checkouts a second, which
saturated both variants: 1,875, 2,366 and 2,607 were committed without the rule, and 2,287, 2,580 and 2,560 with it. So it does not raise
the saturation rate. A prototype that ignored such prepares had gained 1.3 to 1.5 times at the objective with clients on the leader.
