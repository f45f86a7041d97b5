# Equivalence of queries, dates and templates with PostgreSQL

## Problem

Release 0.2.0 passed its random comparison with PostgreSQL 15 and still gave other answers, some of them documented as
differences. The generator had five types with tame values, and no whole rows, grouping sets or set-returning functions.
Date and time input was tested only on listed examples.

## Dates, times and templates

The known cases were a surplus fraction added to the seconds, a truncated field, and two units that overlap. They had one
cause: the parsers consumed whatever fitted, and kept no record of the fields that they had seen. Patching the cases was
rejected without trying it. The parsers were rewritten: tokenize, let each field occur once, validate last. `to_char` of a
number now fills the template position by position instead of matching it with one regular expression.

The first fuzzer run after the rewrite, 100,000 calls, still had 943 differences in these functions. 835 were overflows
that PostgreSQL 15 wraps, such as `make_interval(260205143)`; they stay errors. Nearly all others concerned which error
is reported, or an infinite argument beside an invalid one. The differences in values were `W` overriding `DD`, `MSK` in
`date_trunc`, `AM` with a Julian fraction, and the suffix `DST`, which is now refused. One stray case led to a real defect:
`'1'::text::interval day` must read seconds, unlike the literal `interval '1' day`.

Tokenizing costs time. Nanoseconds per `ParseText`, three alternating runs on a loaded machine:

| Literal | Before | After |
| --- | --- | --- |
| `2024-05-06` | 189, 129, 112 | 277, 177, 147 |
| `2024-05-06 07:08:09.123456+00` | 434, 332, 264 | 641, 493, 370 |
| `2024-05-06T07:08:09.123Z` | 720, 624, 443 | 708, 639, 662 |
| `7 days` | 303, 225, 240 | 379, 304, 265 |

A second parser for ISO input would recover that. It was not built, and the effect on `COPY` was not measured.

## Whole rows in outer joins

A subquery's row of NULLs counted as absent. Joining every nullable item with a one-row relation would mark it, but a table
would then no longer be the single right side of a lookup join. So a table uses a `NOT NULL` column as its marker, and any
other source gets a marker slot, whose projection disappears if nothing reads it. No recorded plan changed.

Wrong guess: that this applies to the alias of a join too. In PostgreSQL 15 that row is never NULL.

## Constant folding

PostgreSQL fails on `1/0` while planning. Doing the same at compile time passed the planner's tests and failed through a
session, which replaces the literals of `WHERE` and `SET` with parameters. The statement now evaluates such operations when
it starts. Subqueries are left out: PostgreSQL drops their unused outputs, and `EXISTS (SELECT 1/0)` is an idiom.

## What found defects

The extended random tests found none in regionsql: 1,000 seeds of 300 statements for each of the two workloads, nested
queries and mixed-type boundary values. Every difference was one of three faults of PostgreSQL 15, which the generator
now avoids:

- A merge join of `timestamp` with `timestamptz` loses rows, or fails, if a value lies in a skipped hour.
- A `DISTINCT ON` key counts as unique in a join although a set-returning function repeats it.
- A key with an equality in `WHERE` counts as constant although a grouping set makes it NULL. PostgreSQL 18 agrees with
  regionsql on both seeds that showed it.

The boundary workload does detect each of four injected faults in spans and predicate proofs (`test/mutation`).

About 115 queries that a model wrote after reading the planner found three wrong answers of practical weight:

- `SELECT DISTINCT gen_random_uuid(), gen_random_uuid()` returned one value twice. It has the same root as two aliases
  becoming one grouping key: equal expressions shared a slot.
- A filter below `EXCEPT` that tells `1.0` from `1.00` kept a row that should have been removed.
- The whole row of `json_to_recordset(...) x (a int)` was a scalar.

The generator cannot find the first two: it avoids volatile calls and choices among equal values, so that results are defined.

## Left as they are

- A merged subquery's columns are its expressions, so the grouping check accepts some ungrouped columns whose value the keys
  determine. Not merging under `GROUP BY` would fix that, but would constrain the join order of every grouped query over a view.
- A `RANGE` offset that overflows `float8` is an error. PostgreSQL saturates.
- A subquery whose only outer reference is folded away (`WHERE outer.id + NULL IS NULL`) still runs for each row, which a
  volatile call in it reveals.
