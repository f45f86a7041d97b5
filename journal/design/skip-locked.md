# SKIP LOCKED under serializability

A filtered queue query read every candidate row before it locked one. Those reads entered the read set, so each worker's
commit could invalidate the others.

Locking during the scan, which unfiltered queries do, would also lock every row that the filter rejects. Instead the scan
is untracked, and `LockRows` evaluates the condition again on the locked version. The transaction depends only on the rows
that it locked. Joins keep the tracked scan, because their other side would need a recheck too.

With pgbench on five nodes, 16 workers took 4,000 jobs, each once, with no error and no server-side retry.

A first test found no job at all: the global transaction that had filled the table still held its locks just after its
acknowledgement. In 201 tries, `NOWAIT` never met the lock of a committed single-group insert.

## Dequeued rows

[Dequeues took 8 to 17 times PostgreSQL's time](../measurements/routines.md). The first guess was the overlay of the large insert before them, but the cause was the deleted rows.
They stay in storage until their flush, 3 to 4 s later, and a page of `LIMIT 1` has one stored row. So each dequeue made one request for every row of the last seconds.

| Option | Verdict |
| --- | --- |
| Larger pages after an empty one | Not built. Each dequeue would still visit those rows, under the group's exclusive mutex |
| The gateway remembers the last dequeued key | Not built. It would miss an urgent job that is inserted before that key |
| **Each replica records spans without a row, and a write divides them** | Chosen (`mvcc/empty_span.go`) |

A span has the timestamp of its last deletion. An older snapshot does not use it, so spans leave out the deletions of the last 20 ms.
The stored rows are fetched without the mutex, so a division outdates each fetch that has skipped a span.

`routines.sh` with one node and 8 clients, data in memory, three runs of 5 s each. Other work shared the machine, at a load average of about 150 on 32 cores. Statements a second:

| Case | Before | After | PostgreSQL 15 |
| --- | --- | --- | --- |
| Dequeue by `DELETE` | 233, 240, 215 | 1,193, 1,298, 1,282 | 11,003 to 15,167 |
| Dequeue by `UPDATE` | 764, 753, 684 | 1,012, 1,032, 986 | 9,574 to 12,383 |

**The objective of twice PostgreSQL's time is still missed there.** The node now uses under half a core, and a plain insert ran at 1,187 a second in one run. So commits probably wait for the
[interval between batches](batch-interval.md), which grows with the queue delay of a shared machine.

**Cost.** A write tests one flag, and in an index that has had a span it compares its key with up to 16 spans. Not measured.

Spans were later generalized in three ways, each of which removes a cost that grew with the dequeue rate:

- A scan skips and records them anywhere in a page, and in both directions. Otherwise one job that stays locked hides all later spans.
- A reverse scan leaves the keys above its first deleted row outside, or each push onto a stack would divide a span.
- Adjacent spans merge only once they are older than the difference of their timestamps. With one span, whose timestamp was always 20 ms old, an older snapshot could skip nothing, and overload makes snapshots older.

A table has at most 128 spans, and a write finds its span by a binary search.

## Locked rows

[Each locked row cost a request](../bugs/queue-collapses-after-burst.md), so more workers made each dequeue slower, which kept more workers running.

| Option | Verdict |
| --- | --- |
| Larger pages or batches after a miss | [Tried](../bugs/remote-queue-worker-starves.md). They lock surplus rows |
| The leader remembers a span of locked rows | Not built. It would make a dequeue constant, but each release of a lock would have to divide the span, and a missed one would hide a job |
| **The leader passes locked rows within one request** | Chosen. The work is still linear in the locked rows, as in PostgreSQL |

A locking scan fetches its stored rows before it has the mutex, so it cannot know how many are locked. The table keeps an estimate from the last scans, which grows fourfold after a page that was too short.

A filtered query sends its candidates with `LockLimit`, and with a predicate, since a job that an `UPDATE` has completed is free but no longer matches. `LockRows` still evaluates the whole condition.
