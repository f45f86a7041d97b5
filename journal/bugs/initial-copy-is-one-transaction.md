# The initial copy of a table with rows or a trigger was one transaction

**Symptom.** Found by a model that compared the first fix with its requirement. A subscription could not copy more than about 6 GB into a table that had rows, a trigger or another subscription.

**Cause.** A copy committed in parts only where a truncation could undo them.

**Fix.** Such a copy [resumes instead](../design/subscription-apply.md#the-initial-copy).

**Remaining.** One transaction remains without a primary key of published columns or a publication with updates, with a statement-level `INSERT` trigger, and from the first row that a trigger skips or changes.

**Tests.** `TestCopyInPartsResumesBesideOtherRows`, `TestResumedCopyNeitherHidesAConflictNorRepeatsATrigger`.
