# Inserts failed while a column with a function in its default was added

**Found by** a model testing the operator's tools, which wrote to tables with paused schema changes. 0.4.0 has the bug too.

**How it showed.** During `ALTER TABLE t ADD code text DEFAULT encode_id(gen_random_uuid())`, with an immutable user-defined function, each insert got `0A000`.
So did an update of a row that the backfill had not reached.

**Cause.** A writer evaluates the default in a wrapper of its session, in which the function did not find its executor. The wrapper that a recovery uses already had `Unwrap`, and there is no third.

**Fix.** `fillSession` has `Unwrap` too. It costs nothing.

**Test.** `TestWriterFillsAnAddedColumnWhoseDefaultCallsAFunction`.
