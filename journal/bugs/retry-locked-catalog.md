# A retry after price changes locked the schema

Found by a model testing progress. The third attempt of a checkout blocked all DDL, and locked a global row despite `local_only`.

**Cause.** Two conflicts on any global row made all global reads lock, the schema version included. Those locks are added below the check of `local_only`.

**Fix.** The schema is locked only after two conflicts that may have been on it. With `local_only`, no optional lock leaves the region, so such a block keeps
failing for as long as its prices keep changing during it.

**Elsewhere.** Learned locks pass the same test.

**Test.** `TestRetryAfterPriceChangesBlocksNoSchemaChange`.
