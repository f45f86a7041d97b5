# Open: a child that `SET DEFAULT` moves misses its new parent's action

Found by a model comparing random statements with PostgreSQL 15, once in 5,120. One mutation changed a parent's key, so that its child got the default key. Another deleted that default parent, under `ON DELETE SET NULL`.
With `region_from` and the parents in different regions, the statement got `23503`. PostgreSQL sets the child's key to NULL.

**Cause.** By reading, the child finds no parent and stays in its region, while the action searches only the deleted parent's. `repeatEventsInChildHomes` covers the children of mutations, not those of actions. No fix has been attempted.

**Test.** `set-default-child-misses-action.py`.
