# Node memory limit

## Problem

Each statement had a budget for the rows that it buffers, but nothing bounded the sum, and the budget missed computed
values. One statement with 100 `repeat('x', 60000000)` columns, or a `max` of large strings in 1,000 groups, passed
2.5 GB of resident memory in about 2 s.

## Options

- A shared pool of reservations (not built). Every error and panic path must release, and it sees only what operators report.
- Measure the Go heap whenever a request has allocated another MiB, and refuse it near `GOMEMLIMIT`. Chosen.

## Results

With `GOMEMLIMIT=1500MiB`:

| Load | Outcome | Peak resident memory |
| --- | --- | --- |
| The two statements above | `53200` | 1.3 and 1.1 GB |
| 40 concurrent sorts of 2 million rows | All 40 get `53200` | 1.1 GB |
| 12 concurrent `string_to_array` calls on 60 MB | All fail | 4.3 GB |

Two weaknesses remain. Statements that reach the limit together all fail, where failing some would do. And a function is
checked only when it returns, so concurrent calls overshoot.
