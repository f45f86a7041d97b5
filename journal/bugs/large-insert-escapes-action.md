# A child of a large insert escaped an action in another region

Found by a model testing [the early check of new children](child-mutation-precedes-parent-key-update.md). A statement deleted a parent, gave its key to a row in another region,
and inserted over 8,192 children. `ON DELETE CASCADE` missed the new child of that key.

**Cause.** `dropSatisfied` bounds memory by discarding verified checks, from which `repeatEventsInChildHomes` learns the regions of new children.

**Fix.** It retains the checks that match a pending event in another home. There is at most one per event and home.

**Elsewhere.** The early check loses its input [in the same way](early-check-misses-new-children.md).

**Cost.** One pass over the pending events per 8,192 children of such a statement. Not measured. **Test.** `TestActionReachesAChildOfALargeInsert`.
