# `set_config` was ignored or missed

Found by a model testing SQL.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `set_config('app.tenant', NULL, false)` kept the previous tenant, and likewise the role | The function was declared strict | NULL resets the setting. A NULL `is_local` is false, and a NULL name is `22004` |
| `current_setting` missed a `set_config` of its own statement | A stable call on constants was cached for the execution | The cache records a version of the settings. Literals and uncorrelated subqueries keep their values, as in PostgreSQL |
| A custom setting gave `42704` after its `SET LOCAL` had ended, where PostgreSQL returns `''` | The name was undone with the value | A session keeps up to 128 such names |

Not caching in statements that name `set_config` was the alternative for the second, but a view can hide the call. The same cache held casts that follow
`TimeZone` and `DateStyle`, and `current_user`.

**Test.** `ddl/testdata/portable/set_config.sql`, whose output is PostgreSQL's.
