# A block with a stale read and a write never committed

Found by a model testing progress. A block read a busy row with `max_staleness` and then wrote. 80 of 80 attempts failed with `40001`.

**Cause.** Retries end conflicts by locking their reads, but a bounded-stale read takes no lock.

**Fix.** A transaction that locks its reads makes them fresh, which satisfies every bound.

**Elsewhere.** `addReadLocks` also skips `SKIP LOCKED`, which locks what it depends on. [Rejected guards](rejected-guard-starved.md) were the other unlocked read.

**Test.** `TestThirdAttemptLocksTheRowThatItDependsOn`.
