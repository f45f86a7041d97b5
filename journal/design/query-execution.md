# Query execution

## Problem

A checkout with its twelve queries may use 2 ms of CPU for 21 statements, so executing a prepared statement must cost
microseconds. Any storage request may cross a network, so no query may make one per row. Portals must suspend.

## Rows in slots

| Option | Verdict |
| --- | --- |
| Iterators that return row slices | Not built. Each join copies, column positions change with the join order, and correlation needs its own mechanism. |
| Column vectors | Not built. The hot statements return 1 to 20 rows. |
| Push callbacks | Not built. A suspended portal would need a goroutine. |
| Pull iterators over one array, with a slot per column of the statement | Chosen. |

Expressions keep their meaning under any join order, so the planner moves them without renumbering. A last top-down
pass tells each operator which slots are read; that set is also the column set for conflict detection. State is pooled
per statement and not per session, so idle connections hold none.

`BenchmarkExecute`, with storage answers replayed, first run: stock row 0.22 µs, product page 0.54, order history 0.78,
cart join 1.9, category page 3.7, no allocation. Later runs on an overloaded machine took up to twice as long.

## Correlated subqueries

`EXISTS` and `IN` in `WHERE` become joins. For the rest (scalar aggregates, `LATERAL ... LIMIT`, `EXISTS` under `OR`):

- Rewrite rules for each shape. Not built: every missing rule is a round trip per row.
- Chosen: run the subplan for 256 outer rows in coroutines, suspend each at its storage request, and merge the requests.
  500 outer rows take 2 requests (`testdata/plans/joins`). It costs about 17 µs per outer row against PostgreSQL's 3.4;
  in the profile, storage takes more of that than the coroutines do.

The first version multiplied memory by 256: every worker could hold a full page, or its own sort. That was found by
reading the code, not by a test. Merged scans now share one row limit, and past a sixteenth of the budget only one worker
runs at a time.

## Gaps against PostgreSQL

`BenchmarkFeatures` at 200,000 rows, as the ratio to PostgreSQL in the same run. There is one run on each side, at load
averages of about 90 and 50, and unchanged statements moved by up to 1.9 times (one write by 3.4). So only the first
row is certain.

| Statement | Change | Before | After |
| --- | --- | --- | --- |
| `min` and `max` together | One limited scan per aggregate; before, only a sole aggregate had one | 152 | 1.6 |
| Sort by text; by integers | Sort 16-byte prefixes of the key encoding instead of row indexes | 3.5; 3.2 | 1.6; 1.8 |
| `array_agg(... ORDER BY)` | The same sorter | 3.1 | 1.5 |
| Join by key, of two and of three tables | Cache point reads after the first 1,024 keys | 4.5; 3.9 | 1.9; 2.2 |

A sliding window frame first rebuilt its aggregate for each row, which is quadratic in the frame. It now merges suffix
aggregates, which also covers `min` and `max`: 1.2 times PostgreSQL with a frame of 1,000 rows.

The floor under the remaining gaps is the scan below the executor: `count(*)` takes 300 to 420 ns a row against 50 to 80.
Filters and aggregates are not pushed to the replica ([large-reports.md](large-reports.md) measures the cost).

## Hash tables and ordered loads

Three alternating runs each, on an overloaded machine.

- An open-addressing table without pointers replaced the Go map of strings. `count(DISTINCT note)` over 200,000 rows went
  from 239, 284 and 287 ms to 173, 161 and 145 ms (PostgreSQL: 125 to 195).
- A large read of keys first probes the span around them, and skips them all if storage has no row there. `COPY` of a million
  rows in key order went from 6.6, 6.0 and 5.7 s to 4.7, 5.2 and 5.1 s (PostgreSQL, once: 2.5).
- `count(*)`, correlated and `LATERAL` subqueries remain 3.4 to 5 times slower than PostgreSQL, and a `jsonb` filter 2.6 to 3
  times. Storage reads take about half of their profile.

## JSON scanning and coroutine stacks

Three runs each at 200,000 rows, with both builds running at the same time.

- Matching delimiters as bytes, and comparing `jsonb` scalars by their canonical text, took the `jsonb` filter from 156-162 ms to
  116-127 ms (PostgreSQL: 63 to 76).
- Stack growth is 13% of a correlated subquery's profile. Growing each coroutine's stack once, at its start, gained nothing
  (131-164 ms before, 146-178 after) and was dropped. Half of the time is in the reads below the executor.
