# A cascade could not move a child to another partition

**Found by** a model that [checked the suspicions](verdicts-on-suspicions.md).

**How it showed.** `UPDATE parent SET id = 2` got `23514` if the child was partitioned by its foreign key. So did `SET NULL` and `SET DEFAULT`. PostgreSQL moves the row.

**Cause.** Each partition has its own copy of the foreign key, whose action updated only that partition.

**Fix.** An action that assigns a column of the partition key shares a router for the table that declared the key. A row that leaves its partition is deleted and inserted, and the window of events records both.

**Failed attempt.** The actions ran in the order of the copies' creation: all keys of one partition, then those of the next. A row that one key moved to an earlier partition missed the action of its other key, and got `23503`.
112 random statements, compared with PostgreSQL 15 in three localities, showed that. With the order of the declared keys, all of them agree.

**Cost.** A statement that can cause such an action also compiles an insertion for each partition; not timed.

**What remains.** `23514` if only a `BEFORE UPDATE` trigger of the child, or the parent's move to another region, changes the partition key. Routing those would add that cost to every child with such a trigger or with `region_from`.

Both have [an expected-failure test](../../test/knownissues/partition_move_test.go).

**Review.** A tester compared 1,100 random statements with PostgreSQL 15, with row triggers, subpartitions, grandchildren and three regions, and found no difference.
Nor did a move of 150,000 children, or the 22,496 changes that a feed sent for concurrent moves and inserts while nodes were paused.

**Tests.** `action_moves.sql`, recorded from PostgreSQL 15, and `action_move_regions.sql`.
