# A procedure could not commit in a pipeline, and hid its commits

A model that tested 0.4.0 found that `executemany` of a `CALL` that commits gave `2D000`. Another read that a procedure can return `58R01`, which means "not committed", after a `COMMIT`.

**Cause.** A procedure could commit only if the next message was Sync. Errors did not depend on earlier commits.

**Fix.** As in PostgreSQL, the implicit transaction of the extended protocol is not a block. A call that would first commit in a replay gets `40001`, since later messages have run before.
After a commit, `58R01`, `57P01` and class `53` become `40003`. A conflict remains `40001`, as documented and as in PostgreSQL.

**Cost.** After such a commit, the rest of the pipeline can restart statements but is not replayed.

**Test.** `TestProcedureCommitsWithinAPipeline` and `TestUnreachableRegionEndsARoutine`.
