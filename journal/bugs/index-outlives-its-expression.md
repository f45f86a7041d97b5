# An index outlived the meaning of its expression

Found by two models that tested 0.4.0. After `CREATE OR REPLACE FUNCTION`, `ALTER TYPE ... ADD ATTRIBUTE` or a change of `TimeZone`, a `DELETE` computed other keys
and left its entries. Queries returned the deleted rows, and their unique keys gave `23505`. A GIN index missed all rows after `ALTER MAPPING` behind a wrapper.
An online rewrite converted 32,256 rows with one body and 467,744 with the next. `restore --table` loaded entries of another parameter default, or of another callee.
It also bound a trigger to a namesake that returns another type.
`ALTER DOMAIN` made rows undeletable under an index on a cast to it, and `DROP SEQUENCE` ignored a domain's default.

**Cause.** Each kind of object had its own incomplete check for dependent indexes, or none. PostgreSQL removes entries by row, but here a writer must compute their keys again.

**Fix.** See [the design](../design/stored-results.md). One rule refuses a change of meaning, restores use the same dependencies, and writers verify the entries that a routine has computed.

**Test.** `stored_results.sql`, `TestRedefinitionConflictsWithConcurrentResults`, `TestStatementsDuringChange` and `sequence_dependencies.sql` in `internal/sql/ddl`;
`false_immutable.sql` and `TestRandomWritesKeepTheEntriesOfAFalselyImmutableFunction` in `internal/sql/dml`; `TestTableIsNotRestoredWithAnotherDefaultOrCallee` and `TestTriggerIsNotRestoredWithAFunctionOfAnotherResult`.

**Regressions.** A model that reviewed the fix found two. The search of a quoted body took every overload, and a name in a message of `RAISE`, for a callee.
It now counts the arguments, and reads literals as statements only if some body has `EXECUTE`. A body may also change the case of its words and its final semicolon.
Where several overloads remain, it compiles the calling statement for [the types that it can know](uncalled-overload-is-a-dependency.md). A row outside a partial index could not be deleted if its key failed with `42601`, because the verification
tolerated only a list of error classes. It now tolerates every error that the statement has caused. `stored_results.sql` and `false_immutable.sql` test both.
The same model found that the verification locked the key that an excluded row would have, and so blocked the rows that share it. That read now takes no lock,
unless it finds an entry of the row, and skips a key that is too long to be stored (`TestRowOutsideAPartialIndexLocksNoKeyOfIt`).

**The first fix was incomplete.** The same model found that a deleted row kept its entry if the function changed both the predicate and the key of a partial index. The key stayed taken, and a row that
reused the primary key was returned twice. The writer now searches for that entry, but only if the calls have used something mutable. Test: `TestRowLosesItsEntryAfterAChangeOfPredicateAndKey`.
