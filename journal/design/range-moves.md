# Moving a span between groups

## Problem

A span must change groups under load, survive any crash, and keep S4 and S5. The store holds one version per row, and the
best-selling rows always have a pending global write, which takes about half a second to resolve.

## Decisions

| Question | Chosen | Not chosen (reasoned, not built) |
| --- | --- | --- |
| How rows travel | Through the target's log, as ordinary versions of keys that it does not own yet. | Ingesting files on each replica needs a second transfer and recovery path, for voters and read replicas. |
| How leftovers go | Logged deletions, row by row. | A span deletion takes effect only when a replica folds past it. One that replays its log would show deleted rows until then. |
| What is replicated | One position per group, and the owned spans. A failed attempt starts over. | Logging the set of changed rows would let an attempt resume, at a cost on every commit. |
| Pending writes | Drained in two stages: global rounds, while local commits continue, then all. | One freeze stalls local checkouts for the whole first stage. Moving rounds with the span changes the participants of transactions in flight. |
| Telling gateways | A direct notice, ahead of the directory. | The directory commit is a global transaction, and the span is unreachable until it applies. |

Copied changes keep their column sets and get a timestamp above their own. The target therefore has a conservative history
from the start of the copy, and a transaction that spans the hand-over validates there instead of failing.

## Measured

`sim start` (15 processes on a 32-core machine with a load average near 50), the shop with 100,000 products at 300
checkouts a second, and eight calls of `regionsql.move_range` on the `stock` and `orders` of one region. One run; the figures
are from the `handed over a span` log records.

| Rows copied | Whole move | Global writes refused | All writes refused |
| --- | --- | --- | --- |
| 32,000 to 50,000 | 0.9 to 1.5 s | 60 to 391 ms | 1.5 to 8.8 ms |

That region's local checkouts had p99 17.4 ms and a maximum of 30.1 ms. The run had 8 retries and passed its checks.

## What went wrong

- Unlogged locks seemed harmless to leave behind, since a prepare takes its locks again. It does not retake an escrow hold
  that it still has. If the span moves away, sells out and moves back, that hold oversells. The source now releases such
  holders (`TestS11HoldDoesNotSurviveMoveAwayAndBack`).
- Removing nine rules one at a time, the first tests noticed five. The purge of the target, the order of steps, the freeze and
  the start of the imported history now each have a scripted test.
- Snapshots older than the versions in memory cannot be served by the target. Serving them from the source needs routing by
  timestamp; instead the hand-over waits for them, for at most five minutes.
