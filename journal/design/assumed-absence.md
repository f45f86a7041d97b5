# Fewer calls between gateway and leader

## Problem

A call to a leader on another node costs far more CPU time than the work that it asks for. Serial calls per checkout of three lines
and its 12 queries, by reading the code; `TestStatementsMakeFewSerialCalls` measures the writes in virtual time:

| Statement | `standard`, before | after | `warehouse`, before | after |
| --- | --- | --- | --- | --- |
| Read the cart | 2 | 2 | 1 | 1 |
| Three reservations | 3 | 3 | 3 | 3 |
| Insert the order | 1 | 1 | 1 | 1 |
| Insert its lines | 1 | 0 | 3 | 0 |
| Empty the cart | 1 | 1 | 1 | 1 |
| Commit | 1 | 1 | 1 | 1 |
| Three upserts into the cart | 6 | 3 | 6 | 3 |
| Nine queries | 8 | 8 | 9 | 9 |
| **Total** | **23** | **19** | **25** | **19** |

## Rule S19

An insert may report its unique keys absent without a call. **Each such key that the transaction finally writes goes into its prepare, and
the leader refuses the prepare unless the key has no row once it is locked exclusively.** Under that lock a key has no undecided or future
write, so this is the read that the statement would have made, only later. Serializability and uniqueness rest on this check alone.
A key that is assumed but not written belongs to a row that was rolled back, or that `ON CONFLICT` skipped for another row of the same statement.

PostgreSQL reports a duplicate in its statement, so the assumption is made only where a wrong one cannot reach the client:

1. **The statement is the whole transaction.** Its command tag follows the commit. A refused commit is replayed with locks. So is any error of
   the statement, because with the real row an upsert may have none, and a plain insert another. So is a `RETURNING` too large to hold back.
   It needs a list of values without subqueries or lasting side effects, and keys in the gateway's region alone.
2. **The transaction has inserted the parent**, and the unique key contains all columns of a validated foreign key to it. No committed child can
   exist. This excludes a parent that was deleted and inserted again or moved between regions, and a transaction that has changed the schema.
3. **Every key contains a fresh random UUID**, as with `DEFAULT gen_random_uuid()` or a table without a primary key.

A retry assumes nothing. One cost remains: the first request of such a lone insert is its commit. If a region loses its majority at that moment, the client
gets `40003` where the locking call would have given `58R01`.

A wrong guess costs a refused prepare, a notice and a second execution. Each statement therefore has a score: 4 up for a key that
was present, 1 down for absent ones. An upsert that finds its row more than about a fifth of the time reads first, as before.

## What failed, and what was not built

- The first version also guessed for a key that is unique across regions. An upsert then went on to lock the key in every region, where
  reading first finds the local row and stays local. A partition test caught it.
- **`DELETE` of rows that the transaction has just read** still calls. Without the call it would not wait for another writer, and later writers
  would not wait for it: its transaction would fail at `COMMIT` instead.
- **Inserting the order** still calls, because its key comes from the client and a duplicate must fail that statement.
- **An index lookup together with its primary rows** needs the row encoding in the leader, and helps only if both lie on one node. It is 1 of 19 calls.
  It was [built later](index-join.md), for another shop.
- **The outcome notice** of a commit in several groups stays: readers of those rows wait for it.

The counts fell, but the only throughput runs were [too noisy to show a gain](gateway-allocation.md#throughput).
