# Jobs

## Problem

An index build belonged to one session. A restart of its gateway discarded it, the gateway read every key, and nothing paced it. On 60 million rows, checkouts
had a p99 of 640 ms beside one. Garbage collection, restores, index upgrades and region changes each had another ownership scheme, and none saved progress.

## Decisions

| Question | Chosen | Rejected, and not built |
| --- | --- | --- |
| Who holds a lease | The global leader. Raft detects its failure, so a lease is never renewed, and the final commit needs no round trip to lock the catalog | The gateway, with heartbeat rows: one global commit per job every few seconds, and half a minute to fail over |
| What stops old work | An epoch in its own column of the record. A batch reads it from the local replica, and does not conflict with changes of other columns | Deadlines, which would make safety depend on clocks |
| Where progress is stored | One global row per job and region | A row per worker floods the global log. A row per job would wait for the export of every region, so one outage would stop all checkpoints |
| How workers follow ranges | Requests of 4 s that return the rest of their span | Long streams, which need their own cancellation and rebalancing |
| How a change is published | Any node runs the statement again, from its text, settings and generated values | Storing the edited descriptors, which would miss name clashes and new dependents |
| A restore from `COPY` | A job that stays on its gateway, which the coordinator probes | Its input cannot move |

A cancellation was first designed as one transaction with its rollback. That needs the catalog's lock, which an open block can hold without limit, and the job would then have
published after its client was told of the cancellation. The state `rolling back` needs only the record. It costs a failing statement one more global commit.

## Pacing

An index on 1 million orders, with three nodes and the shop at 200 checkouts a second on 4 shared cores. The machine's load average was 57 to 127 from other work, and each row is one run,
so only large differences count. The pause before a batch is a multiple of one measurement of the queue delay.

| Batches at a time | Pause factor | Build without the shop, s | Beside it, s | Checkout p99 without and beside the build, ms |
| --- | --- | --- | --- | --- |
| 8 | 0 | 7.3 | 8.9 | 51, 231 |
| 2 | 0 | 10.0 | 10.9 | 42, 75 |
| 4 | 10 | 27.5 | 23.8 | 14, 16 |
| **2** | **10** | 21.9; 29.9 | 17.2; 19.9 | 65, 12; 16, 12 |
| 1 | 10 | 23.6 | 20.2 | 18, 16 |
| 1 | 40 | 42.6 | 46.4 | 23, 178 (the load average rose to 99) |

Wrong guess: that the queue delay would be near zero without clients, so that one factor would suit both cases. The job's own batches and other processes cause a delay too, and a build
on an idle cluster took three to four times as long as it needed. A node now pauses only while it counts client statements or requests for a few keys.

Pacing each read of the sample for the progress estimate stalled the first checkpoint for over a minute in a test with slow batches. A whole sample now counts as one batch.

## Results

`test/benchmark/index-build.sh` with 1 million rows and 200 checkouts a second, on the same cores at a load average of 56 to 157. One run of each version, so the comparison is rough.

| | 0.3.0 | Jobs | PostgreSQL 15, one node |
| --- | --- | --- | --- |
| Index, gateway in the rows' region | 6.8 s | 5.1 s | 0.9 s |
| Index, gateway 160 ms away | 93.8 s | 4.7 s | |
| Index of 100 rows, near; three statements | 1.65 to 1.68 s | 1.70 to 1.73 s | 4 to 8 ms |
| Index of 100 rows, far; three statements | 1.64 to 2.00 s | 1.38 to 1.44 s | |
| Checkout p99 without and beside a build | 86, 256 ms | 29, 29 ms | |
| That build | 11.6 and 17.1 s | 29.9 s | |
| Restore of 3 million rows; three alternating runs | 3.7 to 4.0 s | 3.9 to 4.4 s | |

An index of 100 rows in virtual time, in three regions, where the distant one is 160 ms from the primary:

| Rows, gateway | 0.3.0, ms | Jobs, with `tolerated_losses` 0 | Jobs | A failing `ADD CHECK`: 0.3.0, jobs |
| --- | --- | --- | --- | --- |
| Primary, primary | 982 | 982 | 1,142 | 983, 1,223 |
| Primary, distant | 2,259 | 1,659 | 1,855 | 2,263, 1,890 |
| Distant, primary | 1,575 | 1,345 | 1,471 | 1,563, 1,563 |
| Distant, distant | 1,603 | 1,603 | 1,783 | 1,603, 1,863 |

So the framework adds nothing to a small change that succeeds. The wait for the export of its batches (X2) adds 130 to 200 ms.

On five processes with 3 million rows and one writer, a unique index and then a rewrite each lost their gateway, the leader of their first group and the global leader to `SIGKILL`,
after a range move was started. They took 109 and 178 s. The index and the table had equal counts and sums, and the table had all 7,987 updates.

## What the tests showed

- `ADD COLUMN ... serial` on four rows, followed by an insert, gave the new row 2 instead of 5: the worker had drawn from its own node's block. Such a change now starts on the gateway.
- A statement whose gateway shut down would have returned `57P01`, which promises that nothing commits. It returns `40003`.
- The job waits for table locks under its own process ID, so a deadlock through its client's advisory lock went undetected. The job's holder now names its client.
- Progress showed 100% while the remaining spans had no estimate yet.
