# A commit landed under another session's table lock

Known from the design, and reproduced by a model testing progress. A node was cut off during a `COMMIT`, another took `LOCK TABLE` without its answer, and the commit landed after the heal.

**Cause.** A writer checked for a fencing grant once, before a commit that can take any time.

**Fix.** A commit with writes also reads a global fence row for each table and mode that it has locked. A locker that misses a node writes the rows of the modes that it excludes,
so S8 and S9 refuse every later commit. A deadline would not do, because a request to the global leader has none. Reading the grant itself would fail the writers that the locker waits for.

**Elsewhere.** Forwarded statements and schema jobs read the same rows. Combined updates, whose table is unknown, read one that every fence writes.

**Test.** `TestCommitInProgressDoesNotLandUnderATableLock`.

**Cost.** One more validated read per table in each commit, on the node's own replica; not measured. A fence leaves up to eight small rows per table.
A writer of that table whose snapshot precedes the fence gets `40001`.
