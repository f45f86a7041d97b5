# An oversized value discarded all savepoints

**Symptom.** Found by a model testing stored values.
After `54000` for a large array, `ROLLBACK TO` failed with `3B001`.

**Cause.** The error is raised as a panic, and only the connection recovered it, which ends the transaction.

**Fix.** A cursor and the dispatch of a statement turn a raised error into an ordinary one.

**Test.** `TestOversizedValueKeepsTheSavepoints`.
