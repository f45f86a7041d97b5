# Open: a cascade deletes a child that was inserted from an earlier row of the `DELETE`

Found by a model testing [the order of checks and actions](early-check-misses-new-children.md). An insert reads the first row of a `DELETE` in `WITH` and references the second.
PostgreSQL reports `23503`. Here the statement succeeds and the cascade deletes the child.

**Cause.** PostgreSQL writes the child before it deletes the second row. `IsWrittenBefore` is false whenever the first step has the higher `EventRank`. No fix has been attempted.

**Test.** `child-precedes-streamed-parent-delete.py`.
