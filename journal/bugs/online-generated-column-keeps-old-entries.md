# An online change with a generated key brought deleted rows back

Found by a model reading the rewrite while it fixed [the conversion of generated columns](type-change-recomputes-generated-column.md).
One client deleted rows during `ALTER TABLE t ADD g int GENERATED ALWAYS AS (a * 2) STORED PRIMARY KEY`. On real processes, 41 of 97 deleted rows were back afterwards.
A new generated region column had the same effect, and an update of `a` left both versions of the row. With `UNIQUE`, or with `ALTER TYPE` of an indexed
generated column, the index kept entries of old rows, and queries through it returned those.

**Cause.** During an online change, a writer deletes the new table's entries for its old row. `buildTargetEntries` computed generated columns only for the new row,
so it deleted other keys than the backfill had written.

**Fix.** It computes them for the old row too.

**Elsewhere.** Conversions and index expressions were already evaluated for both rows. Escrow does not change the inputs of a generated column during a change.

**Cost.** One more evaluation per write during the change. **Test.** `TestOnlineChangeReplacesEntriesOfGeneratedColumn`.
