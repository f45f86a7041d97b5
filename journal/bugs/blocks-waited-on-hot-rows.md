# The mix with all shapes collapsed

Found by a model measuring throughput. At 2,000 checkouts a second the shop with all nine shapes committed about 1,300, and 30% of the ordinary local checkouts failed. e00228e committed 1,900.

**Cause.** [Two](locks-dropped-with-hold.md) [fixes](update-lock-admitted-reservation.md) made a block's exclusive locks wait for cross-region holds. A hot row always has some,
so each lock waited half a second. Meanwhile the block kept its locks on other hot rows, and their buyers queued.

**Fix.** A block's locks wait only until it locks a hot row. That lock and the later ones precede the holds (S16), as in e00228e. The leader decides, and tells the gateway.

A hold can therefore commit under such a lock again. The block's `COMMIT` then fails with `40001`. `HasLostLock` checks that for commits with and without writes.
One without writes now also fails if the leader has not seen the global log up to the present, since it could miss such a hold. No test isolates that case.

**Options.** `TestMixedCarts -mix-duration 20s`, in virtual time, one run each. The figures are the p99 in ms of the ordinary local checkout, and of the local one that locks its rows.

| A block's lock waits for cross-region holds | 350 checkouts a second in each region | 500 |
| --- | --- | --- |
| Always | 34% and 53% time out | Not run |
| Unless that row is hot | 13, 283 | 66, 295 |
| Until the block locks a hot row (chosen) | 10, 143 | 12, 102 |
| Never | 9, 80 | 12, 80 |

No checkout failed at 700 or 900 a second either. There the ordinary p99 is 29 and 54 ms, against 10 ms in e00228e, probably because a stalled block now keeps its locks.

**Failed attempt to remove the cost.** A block's first lock on a hot row waits for the holds, and only the later ones precede them. The known-issue scripts `hot-row-lock-admits-reservation.py` and
`ordered-locks-deadlock.py` then pass, though a second hot row would keep both bugs. But the collapse returns. With `TestMixedCarts -mix-duration 15s`, one run each:

| Checkouts a second in each region | Unchanged | First lock waits |
| --- | --- | --- |
| 400: p99 in ms, ordinary and locking local checkout | 10, 171 | 63, 1,169 |
| 900: the same | 56, 229 | 8,083, 9,771 |
| 900: checkouts that fail or time out | 0 | 1,840 |

**On real processes.** On an idle machine the mix [no longer collapses](cost-of-bug-fixes.md#the-mix-with-all-shapes), but the ordinary p99 is five to nine times that of e00228e.
With a load average of 110 to 185 on 32 cores, the real mix at 2,000 a second on 15 nodes collapsed with every binary. In one run each, with 50,000 products,
it committed 1,094 a second with this fix, 859 without, and 1,271 with e00228e. At 600 a second on 5 nodes it committed 593, and the only error was `53400`.

**Cost.** A slow block that locks a hot row with cross-region traffic can fail with `40001` up to three times. Its next attempt waits.

**Tests.** `TestMixedCartsAtAHighRate`, `TestBlockWithAHotRowPrecedesCrossRegionHolds`, `TestCommitFailsAfterAHoldCommitsUnderItsLock`.
