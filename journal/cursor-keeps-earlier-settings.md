# Open: a cursor computes its first rows under the settings of its `DECLARE`

Found by a model comparing cursors with PostgreSQL 15. After `SET TimeZone`, a `FETCH` returns `timestamptz` values in the new zone, but their casts to `date` or `text` in the old one.

**Cause.** `suspendResult` reads 64 KiB of rows ahead. PostgreSQL computes the rows of a plain scan as they are fetched. No fix has been attempted.

**Test.** `cursor-keeps-earlier-settings.py`.
