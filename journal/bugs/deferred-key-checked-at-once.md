# A deferred foreign key failed at once

Found by a model testing schemas. A deferred key refused a temporary value that was partly NULL under `MATCH FULL`, or that named no region.

**Cause.** No parent can have such a key, so `addChild` returned the error directly.

**Fix.** Such a check is kept without a lookup, and passes only if no child has that value when it is verified.

**Test.** `internal/sql/dml/testdata/portable/deferred.sql`.
