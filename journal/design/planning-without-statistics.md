# Planning without statistics

## Problem

A plan is cached for a schema version and shared by all sessions. A plan chosen while a table was empty must still be
acceptable when it has millions of rows.

## Options

- Sampled statistics. Not built: they need collection in every region and invalidation of plans, and plans would change
  under load.
- Fixed rules, with joins in the order written. Not built: ORMs do not write the selective table first.
- Chosen: a cost model with constants that treats every table as large, and operators that adapt while they run.

An estimate of one row is only ever a guarantee; other estimates stop at five. A read is repeated for each outer row only
if that row narrows it, if the query is lateral, or if there is at most one outer row.

| Wrong guess | What limits the damage |
| --- | --- |
| The looked-up table is small | Its rows are cached, as in a hash join |
| The hashed side is the large one | The other side is read ahead; if it ends within 1 MiB, only matching rows are kept |
| A filter under `LIMIT` is selective | Pages grow fourfold |

What remains: an equality on an index with few distinct values is taken for selective, and a hash join whose hashed
side exceeds the budget fails if the other side is above 1 MiB.

## Locking

The first version locked the rows of a join after joining. The plan test showed `UPDATE stock ... FROM cart_items`
reading `available` without a lock and then locking, so any change to a hot row in between would restart the statement.
A few rows named by their whole key are now locked as they are read: two requests instead of three. The price is a lock
on a row that a later condition rejects.

## Planning time

Each level of nesting plans its input twice (ordered or not, hashed or parameterized), which is exponential. One
counter bounds the search; after that the first valid plan is used. Fifty nested semi-joins compile in 0.4 s.

## Verification

- 1,000 seeds of the differential test (300,000 statements, in-memory store) agreed with PostgreSQL 15, as did 8 seeds on a
  cluster with range splits. 200 of them ran with batch and page limits of 1 to 4 rows, to reach every boundary.
- Before that, the first 50 seeds found two bugs, both in validation: an aggregate was accepted in a window's `FILTER`, and
  an aggregate over a merged subquery was taken for one of the outer query.
- Queries spliced from the data-driven tests (60,000 generated) ran on both servers without a crash. They showed that the
  schema in `schema.table.column` was ignored, which could select the wrong table, and that `GROUP BY unnest(...)` was refused.
  Both are fixed.
