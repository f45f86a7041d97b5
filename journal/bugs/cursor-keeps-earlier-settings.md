# Open: a cursor computes its first rows under the settings of its `DECLARE`

Found by a model comparing cursors with PostgreSQL 15. After `SET TimeZone`, a `FETCH` returns `timestamptz` values in the new zone, but their casts to `date` or `text` in the old one.

**Cause.** `suspendResult` reads 64 KiB of rows ahead. PostgreSQL computes the rows of a plain scan as they are fetched.

**Failed attempt.** f7193c58 stopped reading ahead if the query had a call or cast that depends on the session. Such a `DECLARE` then had to fix its snapshot, which took 110 ms.
A model testing it got a false `40001` in a read-only block that had read one row which another session then updated, even for a query that only calls `now()`. That is plain use, so it was undone.

**Test.** `cursor-keeps-earlier-settings.py`.
