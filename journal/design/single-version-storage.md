# One version in Pebble, the rest in memory

## Problem

A checkout changes three stock rows, and each change is applied on 3 voters and 8 read replicas. With the unit costs that we
started from (a Pebble read 4 to 10 µs, a write 7 µs with compaction), textbook MVCC costs each of those 33 applications a
version write, then a read and a tombstone to collect it, and a read to fold the delta: by our estimate about 1 ms per
checkout, of a budget of 2.4 ms. The best seller under Zipf also gets over 1,000 versions a second, which scans must skip.
The options below were compared by such estimates; only the last was built.

## Options

1. **Key and timestamp in Pebble.** Simple, and any old timestamp is readable. Has the costs above, and needs a scanning collector.
2. **A version list per key, folded by Pebble's merge operator.** Writes are blind and compaction collects for free.
   Rejected because a value grows with rate times retention: a 10 KB row updated 100 times a second is a 60 MB value under
   a one-minute retention, and a backup that holds collection back for an hour makes every hot row pathological.
3. **Current rows plus an undo log in time buckets.** Collection is one range deletion, but every follower must read before it writes.
4. **One version in Pebble, recent versions in memory, Pebble snapshots for long readers.** Chosen.

## What the choice gives

- A fold writes each changed row once per 500 ms, blind. Nothing is ever collected.
- Validation at prepare (S7, S9) asks only "did anything change after R", which memory answers without a storage read.
- A Raft snapshot is the group's Pebble span and nothing else.

## What it costs

- Memory grows with the write rate: about 3.5 s of writes. A group delays writes at 512 MiB.
- An arbitrary past timestamp is not readable. A long transaction must pin its snapshot, which travels in the global log.
- A long read-write transaction cannot be validated from memory. The first idea, a longer log of changed keys, fails under
  load after seconds. Instead the gateway compares its reads by value at the pinned snapshot and at the present. That alone
  would livelock a transaction whose comparison takes longer than the window, so two exemptions exist: the fold threshold is
  per index, which covers quiet tables, and a read under a lock that was never lost needs no check.
- A prepare whose outcome is unknown stops its group's fold.
