# A writer fills an added column under its own search path

**Found by** a tester that reviewed [the fix for such writers](inserts-fail-during-default-with-function.md). 0.4.0 refused their writes with `0A000`.

**How it shows.** The volatile default of an online `ADD COLUMN` calls an immutable function whose quoted body has an unqualified name. A session with another `search_path` updates a row
that the backfill has not reached. It gets `42883`, or the row keeps the result of another schema's function. PostgreSQL fills all existing rows under the author's path.

**Cause.** `schema.Change` records the role and the settings of `types.Env`, but not the search path.

**Fix.** A default or a `USING` expression runs in one transaction if a quoted body that it calls has no `SET search_path`, and has an unqualified name of a user's object or `EXECUTE`.
Recording the path was rejected: it changes a stored format, and the writer would run under a path that another role has chosen.

**Cost.** The table's writers wait for such a change.

**Remaining.** A change that a node of 0.4.0 has begun is still online.

**Test.** `TestWriterWithAnotherSearchPathChangesNoValueOfASchemaChange`.
