# The planner trusted `NOT NULL` after a recovery

**Symptom.** Found by a model testing 5770dcd2. A recovery had stored NULL in a `NOT NULL` column, and `ORDER BY price DESC NULLS LAST` returned that row first.

**Cause.** The planner used an index with the other placement of NULL if the column was `NOT NULL`. Such a column can also hold NULL if a copy lacks the `UPDATE` before a
`SET NOT NULL`, or if a recovery of the global group has lost a `DROP NOT NULL`.

**Fix.** The planner relies only on the columns of the primary key, which no recovery leaves NULL. A flag on damaged tables was rejected: each kind of recovery, the check
and a restore would have to maintain it.

**The same mistake elsewhere.** An outer join detected a missing row by the first `NOT NULL` column. It now uses a column of the primary key.

**Cost.** An `ORDER BY` whose `NULLS FIRST` or `NULLS LAST` differs from the index now sorts, as in PostgreSQL 15, unless a condition excludes NULL. Not measured.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks/NULL_in_a_NOT_NULL_column`.
