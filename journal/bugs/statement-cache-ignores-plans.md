# The statement cache did not count plans

**Symptom.** Found by a model testing SQL.
100 short queries of a view with a 3 MiB constant kept 318 MB.

**Cause.** An entry was charged only for its text, but a plan expands views.

**Fix.** Each compilation adds the estimated size of its plan to the charge, which bounds cached plans to 128 MiB by that estimate.

**Test.** `TestStatementCacheIsBoundedByItsPlans`.
