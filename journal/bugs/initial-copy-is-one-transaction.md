# The initial copy of a table with rows or a trigger was one transaction

**Symptom.** Found by a model that compared the first fix with its requirement. A subscription could not copy more than about 6 GB into a table that had rows, a trigger or another subscription.

**Cause.** A copy committed in parts only where a truncation could undo them.

**Failed attempt.** The copy resumed from a new snapshot, and skipped the rows that it recognized. One transaction remained without a primary key of published columns or a publication with updates, with a statement-level
`INSERT` trigger, and from the first row that a trigger skipped or changed. A trigger that updated another copied row caused a false `23505`.

**Fix.** Such a copy [stages the publisher's text](../design/subscription-apply.md#the-initial-copy), and loads it in parts. That replaced the recognition of rows.

**Tests.** Those of `staged_copy_test.go`, `TestCopyInPartsResumesBesideOtherRows` and `TestResumedCopyNeitherHidesAConflictNorRepeatsATrigger`, with parts of 64 KiB.
One real node also copied 1.2 GB from PostgreSQL, in three parts, into a table with a row, no key, a row trigger and two statement triggers. It was killed after the first part, and ended with each row and each firing once.
No table above 6 GB was copied.

**Cost.** The text is written twice. In that one run, on a shared disk, the first part committed after 59 s and the last after 77 s, restart included.
