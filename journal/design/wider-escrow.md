# Escrow for the updates that applications write

**Problem.** Only the plain guarded decrement was concurrent. With `updated_at = now()`, `RETURNING *` or an index `WHERE available > 0`, a row with
16 local and 2 remote buyers fell from 794 checkouts a second to 16 to 18. With `CHECK` alone, 113 of 300 remote buyers had no answer after 15 s. A
checkout in one statement took 885 ms instead of 465.

## Assignments

An assignment is an opaque field of the delta, so the log's layout is unchanged. Pebble's merge operator cannot tell a row from a delta, and would add
an assigned integer, so a flush reads such a row and writes it whole. The page cache hid that from the first test; a pinned read shows it.

The hard part is the order. Snapshots need timestamp order. Strict serializability comes from locks, because a local commit is acknowledged without a
clock wait. Increments satisfy both orders at once, and assignments do not:

1. A assigns x at 110, after B at 105, and is acknowledged.
2. C then starts on a slow clock, and commits y at 103.
3. B, which is global or still preparing, follows C on y. So B < A < C < B.

| Option | Outcome |
| --- | --- |
| Keep the larger `now()`, which commutes | Equals no serial order, and does nothing for `status = $1` |
| Delay only A's acknowledgement until B is settled (the first design) | Wrong: a transaction that reads A's order row is acknowledged in A's place |
| Lock the column from prepare to outcome | One commit at a time. Not built |
| Every assignment waits E | 16 buyers make at most 300 a second (calculated) |
| **A keeps its locks until B has released its own or is settled (S17)** | Chosen. A's writes are visible meanwhile, so readers do not wait |

Local checkouts a second, 16 local and 2 remote buyers, in virtual time (`go test ./internal/tools/workload/contention -run TestShapes -v
-local-buyers 16 -remote-buyers 2 -duration 3s`, one run each):

| Version | `updated_at` | Plain decrement |
| --- | --- | --- |
| The gateway always asks the leader for its dependencies | 2,277 (64%) | 3,562 |
| A lone participant ends them when it applies the prepare | 2,619 (74%) | 3,524 |

The rest is E = 54 ms after each of 5 to 6 cross-region commits a second. We found no way around it: a local assignment acknowledged in that time is step 1
above, and ordering it before the global one contradicts a snapshot that has seen only the global one. It limits closed loops only, since holds are granted meanwhile.

There is a way around it after all, for a global B with a single hold. B has all its other locks before it gets its timestamp, so step 3 is impossible: C can precede it only on a row
with a hold, or on a global row. With one hold that is x, whose leader has passed B's timestamp. So B's gateway tells the leader, and A depends on the assignment before B instead.
The notice is not logged; without it A waits as before. In virtual time `updated_at` then equals the plain decrement, at 4,695 a second. **A cross-region checkout
with several holds still makes local assignments wait.** The rule compares the fields of the two deltas, because column sets confuse columns that are 63 apart.

## `RETURNING` at the commit timestamp

The design was to take a hold whenever the server already has the `COMMIT`, and to read the row at the commit timestamp. That is stale in general. A plain
decrement that is prepared in several groups may be acknowledged, with a higher timestamp from another group's clock, before the reader starts. And a global
reader precedes local decrements that are acknowledged before it is settled, which closes the cycle above. Both would need a commit dependency for every
plain decrement. So only a statement that is a whole transaction reads at its commit, and only while the row has no such prepare and no unsettled commit.
A pipeline that ends in `COMMIT` still locks exclusively.

## Rejections without a lock

A leader that answers "violated" returns the row, and the gateway runs the ordinary update on it, so the error is PostgreSQL's. A probe before the exclusive
lock was not enough: at the last unit of a partially indexed row all 50 waiting buyers need the lock, and were then served one round trip at a time
(4.8 s in virtual time). The conditions now travel with the lock request, and are evaluated again whenever it resumes (under 1.5 s).

An index predicate keeps its result if it is true before and after, or false both times. The leader picks the side by the row. Always asking for "true" would
have locked every update under an index of low stock.

## One round trip per remote statement

A checkout from a third region at a round trip of 80 ms, in virtual time; the interactive one takes 400 ms. Single runs, in steps of about 100 ms because the global log was idle.

| Shape | Before | Change | After |
| --- | --- | --- | --- |
| One statement whose first lock is remote | 540 | It is not shipped if it also inserts into the gateway's region | 400 |
| A filter or `RETURNING` on another column | 500 | The hold's request reads, locks and logs it | 400 |
| `sku IN (1, 2)` | 600 | The list is the keys, and the holds travel together | 400 |

A second `UPDATE` of the row costs a second round trip: its delta must be logged before the commit record. A key list that also reads other columns still searches first.

## Wrong answers on the way

The equivalence test and 2,800 random histories passed with each of these in place.

- `SET b = 5` and then `SET b = b + 1` from another region lost the increment. Only a `bigint` showed it: narrower types have a range constraint that names the column. Found by a model's review.
- "Violated" returned a row without an acknowledged but undecided increment, so the error could be false. Found by the same review.
- A grant kept the snapshot if the guard was true there and now. An acknowledged commit just above the snapshot could make it false in between. This was older
  than the other changes, and a later random history found it.

## Results

Three runs on an otherwise idle 32-core machine. `workload contention --remote-buyers 2 --duration 5s` on 15 nodes and 12 of those cores:

| Shape | Local checkouts a second | Of the plain decrement (goal: 80%) | p99 |
| --- | --- | --- | --- |
| Plain decrement | 3,381, 3,809, 3,606 | | 8 to 9 ms |
| `CHECK` alone | 3,193, 3,597, 3,434 | 94 to 95% | 8 to 9 ms |
| Partial index | 3,834, 3,578, 3,809 | 94 to 113% | 8 to 11 ms |
| `updated_at` | 2,504, 2,971, 2,582 | **Missed**: 72 to 78% | 54 to 56 ms |

The flash sales ran at 800 attempts a second (`workload scenario NAME --rate 400 --nodes-per-region 1 --products 20000`), far below the goal of 50,000, three times for each shape:

| Stock | Machine | Result |
| --- | --- | --- |
| 200 units, four shapes | Shared | Exactly 200 sold; the slowest buyer took 595 to 948 ms |
| 5 units, `RETURNING available` | Shared | Exactly 5 sold; 602 to 786 ms |
| Deep, four shapes | Idle | Every checkout that was not cancelled committed; 538 to 657 ms |
| Deep, four shapes | Shared | 4 of 24 runs missed 2 s, each with a driver's start delay of 0.5 s or more |
