# A client's parent did not move a subscription's orphans

**Symptom.** Found by a model that reviewed [the fix for a subscription's own parents](subscription-misplaces-children.md). A subscription stored a child of `region_from` without a parent, and a client
then inserted that parent in another region. Lookups by the foreign key missed the child, and its primary key could be inserted again.

**Cause.** Only the subscription's progress row said that the foreign key had orphans.

**Fix.** The foreign key's descriptor says so, in `SharedRegion.MayHaveOrphans`. A subscription that is about to commit the first orphan rolls back, commits that field, and starts again.
The change conflicts with every open writer of the parent. From then on each new parent key queues a move of its children out of every other region. `VALIDATE CONSTRAINT` clears the field.

**Rejected.** Readers could ignore the parent's region instead, but unique checks and cascades rely on it too.

**Cost.** Until the validation, an insert of such a parent is a global transaction. Foreign keys that never had an orphan are unaffected. [A job finds](orphans-before-finalize.md) the orphans from before cluster version 6.

**Test.** `TestClientMovesOrphansToTheirParent`.
