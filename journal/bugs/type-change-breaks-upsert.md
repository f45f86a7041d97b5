# A type change broke upserts

Found by a model testing ce47e60. After `ALTER valid_to TYPE timestamp`, `ON CONFLICT (sku) WHERE valid_to = '9999-12-31'` got `42P10`.

**Cause.** The index's literal received a cast to its old type, and no longer equalled that of the statement.

**Fix.** A literal that is the same point in time in both types gets no cast. From `timestamp` to `date` that applies only in comparisons, where no result type follows the literal's.

**Test.** `ddl/testdata/portable/type_changes.sql`.
