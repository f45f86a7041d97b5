# `LOCK TABLE` failed a reader after an unrelated schema change

Found by a model testing [the deferred move of a reader's snapshot](table-lock-fails-earlier-read.md). `BEGIN; TABLE t; LOCK other` got `40001` if `t` had changed and any table had been created.

**Cause.** The statements after a lock must see the previous holder's schema changes. They use the schema without a read, so any change of it forced the move.

**Fix.** If the move is impossible, the transaction keeps its snapshot. After the planning and after the execution of each further statement, `CheckSchemaUse` compares the rows of the
objects that it has used, as the commit of a writer does. An error that the old schema may have caused, such as `42P01`, becomes `40001`. While the server can still
retry the block, the lock fails as before, so that the retry hides the conflict.

**Elsewhere.** Advisory locks, and blocks with an open cursor, take the same path.

**Cost.** Two local checks for each statement in that state, not measured.

**Remaining.** A query of `pg_catalog` depends on the whole schema, so its block still fails. [`pg_dump` does not](dump-fails-beside-ddl.md).

**Test.** `TestLockFailsAReaderOnlyAtAChangedSchemaObject`.
