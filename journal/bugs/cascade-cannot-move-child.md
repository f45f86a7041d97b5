# A cascade could not move a child to another partition

**Found by** a model that [checked the suspicions](verdicts-on-suspicions.md).

**How it showed.** `UPDATE parent SET id = 2` got `23514` if the child was partitioned by its foreign key. So did `SET NULL` and `SET DEFAULT`. PostgreSQL moves the row.

**Cause.** Each partition has its own copy of the foreign key, whose action updated only that partition.

**Fix.** An action that assigns a column of the partition key shares a router for the table that declared the key. A row that leaves its partition is deleted and inserted, and the window of events records both.

**Failed attempt.** The actions ran in the order of the copies' creation: all keys of one partition, then those of the next. A row that one key moved to an earlier partition missed the action of its other key, and got `23503`.
112 random statements, compared with PostgreSQL 15 in three localities, showed that. With the order of the declared keys, all of them agree.

**Cost.** A statement that can cause such an action also compiles an insertion for each partition; not timed.

**What remains.** `23514` if only a `BEFORE UPDATE` trigger of the child, or the parent's move to another region, changes the partition key. Routing those would add that cost to every child with such a trigger or with `region_from`.

**Tests.** `action_moves.sql`, recorded from PostgreSQL 15, and `action_move_regions.sql`.
