# A query made a portal take the advisory locks of all its rows

Found by a model testing the lock and portal fixes. After one row of `... WHERE pg_try_advisory_xact_lock(id)`, a `SELECT 1` locked every job.

**Cause.** The portal's own lock makes the next statement move the snapshot, and 6c4c2e0 buffered every portal before that.

**Fix.** That is undone for a query that calls an advisory lock function.

**Elsewhere.** If buffered rows shared a session-level key, one unlock dropped the records of all its acquisitions, which then outlived the portal.
An unlock now keeps as many records as the session has acquisitions.

**Tests.** The scripts `postgres/advisory_portal_query` and `postgres/advisory_portal_shared_key` of `internal/pgwire`.

**Later.** [Read views](portal-read-views.md) have replaced this exception, under which the portal saw later commits.
