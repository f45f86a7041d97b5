# A `FOR UPDATE` portal returned deleted rows

Found by a model testing clients. With a fetch size, the query returned rows that its transaction had since deleted or updated.

**Cause.** Only `DECLARE` recorded the keys of the locked rows.

**Fix.** An Execute message that leaves rows unfetched does too. That needs another plan, so the query first runs as usual and is repeated only if rows remain.
One that calls a sequence or lock function runs only in the second way.

**Test.** The script `postgres/locking_portals` of `internal/pgwire`.

**Cost.** Such a query reads its rows twice.

**Later.** [Read views](portal-read-views.md) have replaced the recorded keys.
