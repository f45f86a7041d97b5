# A row limit took advisory locks of unreturned rows

Found by a model testing clients. `SELECT id FROM jobs WHERE pg_try_advisory_lock(id)` with a row limit of 1 locked every job until the session ended.

**Cause.** A suspended portal read 64 KiB ahead, whatever its query called.

**Fix.** A query with a `FROM` clause that calls a lock or sequence function does not read ahead. A later statement can still force a portal to buffer its rows.
It then records the session-level locks of each row, and releases those of the unfetched rows when it closes.

**Elsewhere.** `DECLARE` had the same defect.

**Test.** The script `postgres/advisory_portals` of `internal/pgwire`.

**Later.** [Read views](portal-read-views.md) have replaced the buffering and those records.
