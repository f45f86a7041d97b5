# A child that `SET DEFAULT` moved missed its new parent's action

Found by a model comparing random statements with PostgreSQL 15, once in 5,120. One mutation changed a parent's key, so that its child got the default key. Another deleted that default parent, under `ON DELETE SET NULL`.
With `region_from` and the parents in different regions, the statement got `23503`. PostgreSQL sets the child's key to NULL.

**Cause.** The child finds no parent and stays in its region, while the later events of its round were matched with the deleted parent's region.

**Fix.** `findKey` matches a changed child without its region. `repeatEventsInChildHomes` covers such children in later rounds.

**Elsewhere.** In any locality, if a later cascade of the same round removed the default parent, its action reached the child, where PostgreSQL reports `23503`. `verifyDefaultedChildren` now does too,
for up to 1,024 distinct defaults, unless the order of one scan decides.

**Cost.** One pass over the pending events for each round of a statement with `SET DEFAULT`. Not measured. **Test.** `default_parent.sql`, recorded from PostgreSQL 15.
