# SKIP LOCKED under serializability

A filtered queue query read every candidate row before it locked one. Those reads entered the read set, so each worker's
commit could invalidate the others.

Locking during the scan, which unfiltered queries do, would also lock every row that the filter rejects. Instead the scan
is untracked, and `LockRows` evaluates the condition again on the locked version. The transaction depends only on the rows
that it locked. Joins keep the tracked scan, because their other side would need a recheck too.

With pgbench on five nodes, 16 workers took 4,000 jobs, each once, with no error and no server-side retry.

A first test found no job at all: the global transaction that had filled the table still held its locks just after its
acknowledgement. In 201 tries, `NOWAIT` never met the lock of a committed single-group insert.
