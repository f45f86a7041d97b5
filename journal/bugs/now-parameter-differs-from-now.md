# A `'now'` parameter differed from `now()`

Suspected by a model, and confirmed against PostgreSQL 15. In autocommit, `now()` and each such parameter were microseconds apart.

**Cause.** The transaction's time was taken at Execute, after Bind had decoded the parameters.

**Fix** (6d72841). The first text parameter fixes that time, until the next Sync or error.

**Other places.** Literals take the time at their first execution.

**Test.** `TestNowParameterEqualsTransactionTime`.
