# State machines and a host in place of one replica package

## Problem

`kv/replica` had 5,200 lines and 165 lines of tests of its own. One type was both the regional and the global state machine, told apart by
nil tests. The same code started goroutines, timers and RPCs, and the lock table read the real clock, so a test could reach a state only by
running a cluster. A prepare's four documented states were four booleans. Nothing was asserted: a second, different outcome of a
prepare was silently ignored. Disabling one branch that cited S4 failed no test.

## Decisions

| Question | Chosen | Considered, not built |
| --- | --- | --- |
| Where do reads, validation and log batching go? | A shared package, `replica`, whose `State` both machines embed | A copy in each machine repeats about 900 lines. In the host they could not be scripted |
| One `Step(input, now)`, or a method for each input? | Methods that take the time | A single entry point needs a type for each input, and hides which steps may share the mutex |
| How do effects leave a step? | They collect in `State`. The host copies the replies to its stack before it releases the mutex | A returned slice either allocates or is overwritten by the next step |
| What time does a resumed lock waiter get? | The host loops over `TakeResumable`, and reads the clock and the lease for each | With one time for the whole step, a locking read and a later write would share a timestamp |
| Which clock times lock waits? | The HLC, which each request has read anyway | A monotonic time costs each request a second reading. The HLC can stand still for up to the clock bound, which delays fairness rules and deadlock reports, but no safety rule |

Snapshot reads share the mutex, so they return a `ReadResult` instead of adding effects.

The machines still read stored rows through `mvcc` when a flush has outdated what the host fetched. Making that an effect would put a
resumed waiter behind later requests. `mvcc` also releases the mutex between the chunks of a large global commit. Bulk transactions did not
separate into a package: their log commands are in `replica`, their rewriting in `mvcc`, and their pacing in `host`.

## Wrong guesses

- **Four booleans are not one enum.** A gateway can abort an attempt before its prepare is applied, so "logged" is independent of the
  outcome. The result is four outcome states and one flag.
- **The untested S4 branch is needed.** A group logs a global commit only after its commit wait, so a follower's closed timestamp passes the
  commit first. On a follower that lags by more than the retention of commit records, the missing record would pass for an abort: a read
  would miss the write, and a flush could pass it. `TestS4DroppedCommitRecordProvesNoAbort` now covers both.
- **The lease need not be checked after a read.** The state cannot change under the mutex, so a check after reading the clock is enough.

Testing the failure path found a defect. After a storage error a leader refused reads and writes, but until its node stopped it still closed
timestamps and answered queries, although it no longer applied entries. It could have answered "aborted" for a prepare in one of those. A
failed replica now has no lease.

## Cost

`go test ./internal/kv/txn -run XXX -bench LocalCommit -benchmem`, before and after the split, on a machine with 32 cores and a load above 60.
The assertions of `lock` and `mvcc` came later, and were not timed.

| Transaction | Allocations before, after | CPU time after / before: median and range of 8 pairs |
| --- | --- | --- |
| Add to cart | 59, 59 | 1.01 (0.95 to 1.06) |
| Checkout | 341 to 342, 341 to 342 | 0.99 (0.93 to 1.04) |

Each pair ran both builds at once, pinned to one core. Alternating runs were too noisy: their medians made add to cart 4% and then 7% slower,
and checkout equal and then 17% faster, while single runs of one build differed by up to a factor of two.

With all assertions, 60 seeds of the simulation and 20 with direct commit violated none.

The mutation run showed that `TestS16HoldThatTurnsLocalWaitsForThePrecedingLock` had stopped detecting its mutation before the split. The
rule now has a test of the lock table, `TestS16PrecededHoldCoversNoLocalPrepare`.
