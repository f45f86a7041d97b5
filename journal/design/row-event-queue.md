# One queue of row events

## Problem

Mutations ran whole, and foreign keys ran once per round over all removed keys. About 1,450 lines then predicted what PostgreSQL's
row-by-row order would have done: ranks from the statement's text, recorded reads, and a topological sort. Ten bug entries each patched one case and listed
further ones. A user's trigger would observe the actual order, which no prediction can supply.

## Design

- **Mutations are iterators.** The scan of a `WITH` mutation's output advances it by one row. A mutation that commutes with all others, judged by
  its tables, still runs whole and first, so an order precedes its lines and they find its region.
- **One queue** holds an event per row and foreign key. It keeps a sixteenth of the memory budget in memory, and the rest in a temporary file.
- **Windows** keep the round trips. Consecutive events share one search per foreign key and one lookup of parents, and each action updates those
  results in memory. Events then run strictly one by one. A window whose children do not fit is halved, and a single event streams its children.
- **Checks that no action can affect** bypass the queue and stay one deduplicated `Get`, without allocations.
- A check names its row, and passes if an action has replaced that row, whose update queues a new check. That is PostgreSQL's rule, and it also replaces
  the table of rows that `NOT VALID` exempts.

## Options that were rejected, without being built

| Option | Why not |
| --- | --- |
| A coroutine for each mutation | The event loop identifies a task by its goroutine, so each wait inside would block a worker |
| A batch for each mutation, flushed at each switch | `WITH d AS (DELETE FROM t RETURNING *) INSERT INTO t ...` would take a round trip per row. Mutations of one table share a batch |
| Every mutation on demand | Unread queries run last to first, so lines would precede their order and search every region for it |
| Rows strictly in key order | A `DELETE` that PostgreSQL accepts in insertion order would [fail](../bugs/checks-depend-on-scan-order.md). A blocked row waits for its scan instead |

## Results

`TestRandomEventOrdersMatchPostgres` generates 1,200 statements of up to three mutations that read one another, on random graphs of keys.
Release 0.3.0 differs from PostgreSQL within the first 500. These known cases now agree, and each has a test that 0.3.0 fails:

- `1 IN (TABLE added)`, for which the planner now hashes all rows as PostgreSQL does;
- a new child after the memory budget's worth of others;
- an earlier action that changes another row with the child's value;
- a mutation that the `RETURNING` list of a `WITH` query reads;
- an exempt row that an action moves, or that moves to the key of a deleted row.

Three of six further seeds found another bug: a unique key that `region_from` confines to one region missed its duplicate after the statement had
deleted their parent. Such a key is now also checked in the regions of the removed parents.

## Costs and limits

- The old search also reordered the *ancestors* of the rows that block each other. That would need an undo of finished actions, and is gone.
  Such a statement gets the result that PostgreSQL has when its rows are stored in key order.
- The reads of a join follow this planner, not PostgreSQL's.
- An insert with `region_from` or `ON CONFLICT` takes a round trip per row if it reads an on-demand mutation and an action can reach its table.
- A deferred check runs with its statement, and only a violation is kept for the commit, in memory and at most 1,048,576 of them.
