# A subscription stored children in the wrong region, or stopped at them

**Symptom.** Found by models that tested 0.4.0. After a parent was deleted and inserted in another region, lookups by the foreign key missed its children. A large transaction with children before their parents stopped with `23503`, and named no LSN to skip.

**Cause.** A child took the region that its parent had at that moment of a reordered batch. A new parent moved no children, and the foreign key was checked after each statement.

**Fix.** [Children move before the commit](../design/subscription-apply.md#regions), and orphans are allowed. After an error of the commit, halves of the batch commit separately until the error names one transaction.

**Cost.** The removal of a parent searches for its children, as a `DELETE` does. The progress row has a new column.

**Tests.** `TestChildrenEndInTheirParentsRegion`, `TestPublishedRegionOfChild`.
