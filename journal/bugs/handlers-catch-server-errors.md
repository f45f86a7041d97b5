# Handlers caught the server's errors, and leaked their own

Found by three models that tested 0.4.0. In 57 of 100 calls that timed out, the client got the `23505` that the function handles, which means "already stored".
`WHEN OTHERS` caught a job's lack of a session, so a rewrite stored NULL. It caught `58R01`, so a statement waited 19 s with an `unavailable_timeout` of 2 s.

**Cause.** `IsCatchable` mixed two questions: whether the error is a result of the data, and whether the statement may continue.

**Fix.** The first depends only on the error: a handler catches only what `pgerror.GetOrigin` attributes to the statement or to a lock, and never the absent session.
If the statement was interrupted, `RunInSubtransaction` returns the interruption instead of the error.

**Cost.** A handler can no longer substitute a value for an unreachable region's.

**Test.** `TestStatementTimeoutEndsNestedStatementsDespiteAHandler`, `TestUnreachableRegionEndsARoutine`, and `differences.sql` in `internal/sql/routine`.
The mutation that lets a handler catch everything now uses the second test, since a discarded statement is retried even if its conflict is caught.
The conflict of a block that has returned a result is not retried, so `TestHandlerDoesNotCatchTheConflictOfABlock` detects a mutation that catches only conflicts.

**Removed.** A separate check for `kv.ConflictError` had become redundant. Only `failOn` creates one, with `40001`, `40P01` or `53400` and never with `IsRaised`.
`pgerror.Error` wraps no cause, so no other SQLSTATE can hide those, and their origins are `FromConflict` and `FromResources`.
