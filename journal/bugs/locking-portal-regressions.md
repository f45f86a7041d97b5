# A `FOR UPDATE` portal returned other values, or `0A000`

Found by a model testing the lock and portal fixes. With more rows than the fetch size, a date literal followed a later `SET DateStyle`, and `set_config` ran twice for each row.
If the lock was in a subquery, a loop that updated each fetched row got `0A000`.

**Cause.** 6c4c2e0 ran the query again in the way of `DECLARE`. That plan lacked the settings of the Parse, and has no keys for the rows of a subquery.

**Fix.** The second plan gets those settings, and a query with any volatile call runs only that plan. The refusal is undone for portals.

**Tests.** The scripts `postgres/locking_portal_settings` and `postgres/locking_portal_subquery` of `internal/pgwire`.

**Cost.** A `FOR UPDATE` query with a volatile call and a row limit is planned at each run in a block.

**Later.** [Read views](portal-read-views.md) have replaced the recorded keys, and cover subqueries.
