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

**Cost.** A write tests one flag, and in an index that has had a span it compares its key with up to 16 spans. Not measured. A reverse scan, as of a stack, still makes one request for each deleted row.
