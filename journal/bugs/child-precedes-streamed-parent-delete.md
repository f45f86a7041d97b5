# A cascade deleted a child that was inserted from an earlier row of the `DELETE`

Found by a model testing [the order of checks and actions](early-check-misses-new-children.md). An insert reads the first row of a `DELETE` in `WITH` and references the second.
PostgreSQL reports `23503`. Here the statement succeeded and the cascade deleted the child.

**Cause.** PostgreSQL writes the child before it deletes the second row. `IsWrittenBefore` was false whenever the first step had the higher `EventRank`.

**Fix.** If that step is the statement's own mutation and alone reads the other's rows, `isWrittenBeforeRead` compares its write with its read of the deleted row.
A first version also did so for a mutation in `WITH`. A model testing it got a false `23503`, because the reads of a main `SELECT` are not recorded.

**Elsewhere.** With several readers the order is still taken as unknown. Of 5,280 random statements with several mutations, the fix changed none, and 52 differ from PostgreSQL's with and without it.

**Test.** The last cases of `check_order.sql`, which failed without the fix and pass on PostgreSQL 15.
