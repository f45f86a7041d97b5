# A second foreign key defeated `region_from`

Found by a model testing schemas. If `created_by` and `owner_id` named one parent row, a child could be stored outside its parent's region. Lookups then missed it, and its primary key could be inserted again.

**Cause.** Checks of one parent key are merged. Whether a parent in another region suffices was decided for the first, and applied to all.

**Fix.** `searchOtherHomes` decides for each check. That also ends the opposite error, which blamed a satisfied key. Deferred checks and the online `SET (region_from = ...)` use the same function.

**Test.** `internal/sql/dml/testdata/parent_region.sql`.
