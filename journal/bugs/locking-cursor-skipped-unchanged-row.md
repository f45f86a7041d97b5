# A locking cursor skipped a row that only another session had changed

Found by a model checking a record of requests. `FETCH` from a `FOR UPDATE` cursor returned no row after another session's escrow update of an unread column.

**Cause.** The cursor compared whole rows to find those that its own transaction had changed.

**Fix.** [Read views](portal-read-views.md) replaced that comparison with `IsOverwritten`, which looks only at the transaction's write buffer.

**Difference.** An `UPDATE` that keeps all values writes nothing, so the cursor still returns that row, with its current values. PostgreSQL skips it.

**Test.** The tester's script passes since then. `postgres/lazy_portals` covers the skipping, but no test has the escrow update.
