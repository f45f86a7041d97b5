# The documented ways in and out failed

Found by a model that used 0.4.0 as a new user. Each remedy now runs as a test, from the text of its page.

| Symptom | Fix | Test |
| --- | --- | --- |
| Moving in stopped at a missing role, left materialized views empty, and could not follow back a table with a region column | The page has commands for the three. It adds the column to PostgreSQL, since a column list would forbid updates under `REPLICA IDENTITY FULL`. | `TestMovingInAsDocumented` |
| After moving out, PostgreSQL refused each insert into a table that had `region_from` | The dump has a default, with a comment that makes regionsql ignore it | `TestTutorialMovesOutAsDocumented` |
| The tutorial's `ALTER TABLE` failed with `23503` once a parent was in another region | The page has a procedure that copies the regions under a lock | `TestExistingRowsTakeTheirParentsRegionsAsDocumented` |

`ALTER TABLE` still does not fill a new region column from the parents. Writers of the parent would have to maintain that column during the change, and a recovery would have to repeat it without the parent's rows.
