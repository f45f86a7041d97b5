# A refresh that waited for an index build stopped its node

**Found by** a model that tested 0.4.0.

**How it showed.** `REFRESH MATERIALIZED VIEW` during a `CREATE INDEX` on the view ended its gateway with
`invariant violated: CREATE TABLE AS runs in the client's transaction`.

**Cause.** A schema change that must wait for another is repeated in a transaction of its own, outside the session. A refresh runs a query,
which only the session can do.

**Fix.** For a statement with a query, the session rolls back, waits and repeats it (`Command.NeedsClientTransaction`). `lock_timeout` applies as before.

**Test.** `TestRefreshWaitsForAnIndexBuild`.
