# Three regressions of read views

Found by a model testing [that change](portal-read-views.md).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cursor that reached `pg_class` late saw DDL after its `DECLARE`. | Virtual tables used the session's current catalog. | A suspended result keeps its catalog for them. Functions use the current one, as in PostgreSQL. | `TestCursorReadsCatalogTablesAsOfItsDeclaration` |
| Under `ORDER BY` or `IN`, a subquery with `LIMIT ... FOR UPDATE` replaced rows that the transaction updated after the first fetch. | The subquery streamed, where PostgreSQL sorts or hashes all of it. | The portal's plan sorts it. A sort above row locks reads its input at the first fetch, so it skips what changed before that. | `TestCursorReadsASortedLockingSubqueryAtOnce` |
| Every retry of a locking cursor with a volatile call got `40001`. | It locked rows only at their fetch, and a fetch that could not restart did not count as a failed attempt. | It counts. A retry that locks its reads first locks all rows, without evaluating the select list. | `TestRetryOfAVolatileLockingCursorLocksAllRows` |

**Cost.** That retry runs the query twice, and with `random()` outside the select list may lock rows that it does not return.

**Remaining.** It omits the first run, and can still starve, if a call with a side effect, such as `nextval`, is outside the select list.
