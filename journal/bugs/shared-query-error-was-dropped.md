# The error of a shared `WITH` query was dropped

Suspected by a model reading 5dae3ed3, and reproduced by another. A batched subquery under `LIMIT` read a `WITH` query for a row that was never returned.
If that read failed, a later `sum` over the same query covered only the rows before the error. A `WITH` query that inserts skipped the row that
violated its `CHECK`, stored the others, and reported success.

**Cause.** A worker of `Apply` keeps its error until its row is read. The `WITH` query belongs to the whole statement, and was then marked complete, or continued after the failed row.

**Fix.** A `WITH` query and a mutation each keep their error, and return it to every reader that gets as far. The statement runs every mutation to its end, and so fails.

**Test.** `TestErrorOfASharedQueryOutlastsTheSubqueryThatMetIt`. With a correlated subquery in the select list in place of `LATERAL`, the bug did not show.
