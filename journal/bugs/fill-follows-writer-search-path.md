# A writer fills an added column under its own search path

**Open.** **Found by** a tester that reviewed [the fix for such writers](inserts-fail-during-default-with-function.md). 0.4.0 refused their writes with `0A000`.

**How it shows.** The volatile default of an online `ADD COLUMN` calls an immutable function whose quoted body has an unqualified name. A session with another `search_path` updates a row
that the backfill has not reached. It gets `42883`, or the row keeps the result of another schema's function. PostgreSQL fills all existing rows under the author's path.

**Cause.** `schema.Change` records the role and the settings of `types.Env`, but not the search path.

**No fix was built.** Recording the path changes a stored format, and a recovery would need it too. One transaction for each such default would block the writers that have the author's path,
which are right now. Undoing the earlier fix would refuse those.

**Test.** [An expected failure](../../test/knownissues/fill_search_path_test.go).
