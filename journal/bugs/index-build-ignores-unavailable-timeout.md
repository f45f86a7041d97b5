# An index build ignored unavailable_timeout

**Symptom.** Found by a model testing faults. During a cut, `CREATE INDEX` and a query of `regionsql.ranges` failed after 5 s instead of the session's 1 s.

**Cause.** Both read in transactions of their own, which began with the default options.

**Fix.** `RunTransaction` takes the timeout from its context, where both statements set it.

**Failed attempt.** Setting it for an online change's batches changed nothing: those are retried for a minute, to outlast a failover.

**What remains.** A cut that begins during those batches thus still passes the timeout. `split_range` and `move_range` still use 5 s.

**Test.** `TestUnavailableTimeoutCoversInternalTransactions`.
