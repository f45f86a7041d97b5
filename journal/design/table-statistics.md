# Table statistics

## Problem

[Without statistics](planning-without-statistics.md), 17 of the first 40 queries of `BenchmarkApplication` took over three times PostgreSQL's time, eleven over
100 times, and one ran out of memory. Three constraints shaped the fix. Literals become parameters, so that one plan serves all values. A statistics
write must fail no transaction. And a plan for a table that was small must not scan it, because that also widens the read set.

## Where statistics live

| Option | Verdict |
| --- | --- |
| In the table's descriptor | Not built. Each sample would be a schema change. |
| In rows of the global group | Not built. It stores sampled values of a `read_replicas = 0` table in every region, and a cut-off region gets none. |
| In each node's memory, sampled from the replicas of its region | Chosen. The price: every node samples, and a restarted one plans by defaults for 10 s or more. |

## Sampling

Storage offers no random row, and a full scan on every node is not bounded. The sampler descends the key space like Knuth's estimator of a tree's size, with up to 512
spans at a time. It estimates 400,000 rows within 5% for serial, random, clustered, text and skewed composite keys (`TestSampleEstimatesTheRowCountOfAnyKeys`).

- Halving a span at the arithmetic middle of its keys was wrong. Integer keys start with their length, so the few short ones got most spans, and a range with 3% of the rows
  was estimated at 0.06%. Splitting by the first differing byte gives 3.07%.
- Equal values in adjacent rows look frequent. Counting a value once per page gave 64,000 for 133,000 distinct values, and once per two consecutive pages 128,000.
- Not solved: if a key's first column has thousands of values and one of them has most rows, the sample probably misses that value.
- The first version allocated a string per value and resampled a used table after ten times the sample's duration. It made a third of the shop's allocation in its second minute.
  Now a page is one string, and a table that has changed little waits 200 times the duration.

## One plan for each class of values

A plan for the average value cannot serve both a tenant with 17% of the rows and one with 0.2%, and compiling for each execution takes 30 to 260 µs. So a plan records the estimates
that depended on parameters. An execution repeats those, rounds each to a power of four, and takes the plan of that class. Statements that name their rows by key have no classes.
`$1 IS NULL OR a = $1` needs more, since dropping an arm changes the result: such a plan carries its assumptions, which each execution checks.

Each table is assumed to have gained 10,000 unknown rows since its sample. That one rule keeps the shop's plans the same for empty, tiny and skewed statistics.

## Results

The second 40 queries were written when the planner was considered finished. On a separate four-core machine their first run had 35 within three times, with a highest ratio of 3.9,
which missed the goal of nine in ten. (On an overloaded machine it was 37, and 4.4.) Three of the five read 12% to 17% of a table through an index: a read by key
had been charged 6 scanned rows, and costs 6 to 19. It is now charged 10. [figures-before-0.3.0.md](../measurements/figures-before-0.3.0.md#application-queries) has the figures since.

54 further statements, written to find bad plans, found eight over 20 times. Single runs on an overloaded machine, as ratios to PostgreSQL:

| Statement | Change | Before | After |
| --- | --- | --- | --- |
| `$1 IS NULL OR a = $1` (two statements) | Assumptions | 576, 707 | 0.5, 0.7 |
| A page by `row_number()` | Ranking functions stream, and the bound becomes a limit | 2,600 | 2.6 |
| `GROUP BY b, a LIMIT 10` with an index on `(a, b)` | Group keys follow an index | 1,050 | 0.7 |
| A join with a selective `LIKE '%x%'` under `LIMIT` | The pattern is tried on the histogram | 60 | 3.6 |
| Correlated `max`; `LATERAL ... LIMIT 1` | An ordered scan is not replaced by a hash table | 156; 26 | 7.8; 2.4 |
| A join under `ORDER BY ... LIMIT` whose first 600,000 rows have no match | None. PostgreSQL uses a merge join | 65 | |

## Executor

Milliseconds with one change removed, in two rounds on a separate machine whose speed varied by 40% between runs. So only the first and the last row show a gain.
The other two changes were removed. The executor was not measured without both.

| Change | Query | With it | Without it |
| --- | --- | --- | --- |
| Skip fields without decoding them | Filtered scan of a million rows | 130, 121 | 180, 174 |
| Prefetch the pages of a long scan | The same | 130, 121 | 167, 119 |
| Reuse a scan's buffer of pairs | The same | 130, 121 | 177, 129 |
| One search of the page directory for each key of a batch | 75,000 rows through an index | 39, 39 | 71, 57 |

`CREATE INDEX` on a million rows took 4.7 s there, 3.6 s without allocations for each row, and 3.0 s once a batch also read its rows as one span (one run each). Six concurrent
batches instead of 64 gained nothing. About 2 s are the leader's locks, intents and versions for each entry, under one mutex. Only ingesting sorted entries below the
writers' changes would remove that, and it is not built.

A later profile charged about 1.35 s of a build to that mutex, and 1 s to building entries, which is paced to one core. Two small changes followed. The figures are
CPU seconds per build, in two profiles each on four overloaded cores:

| Change | Step | Before | After |
| --- | --- | --- | --- |
| The lock table keeps 8,192 free locks instead of 512 | Locking the entries | 0.90, 0.72 | 0.59, 0.60 |
| Two NULLs are compared without encoding them | Finding the changed columns | 0.14, 0.14 | 0.06, 0.09 |

**No gain in elapsed time is shown**: the same binary took 3.9 to 7.0 s there. Building entries on two cores, and 8 or 12 concurrent batches, were within that noise too, and were not kept.
Beside PostgreSQL's parallel build the ratios were then 7.4, 7.4 and 12.5, and with fewer competing threads 6.3, 7.2 and 7.0.

## Cost to the shop

Server CPU per checkout in ms, at 1,000 checkouts a second in a new cluster's first minute, on three nodes of one eight-core machine, alternating:

| Comparison | Without | With |
| --- | --- | --- |
| Background sampling, while it takes the first samples | 2.49, 2.48, 2.49 | 2.53, 2.55, 2.61 |
| The planner's first commit without sampling, on that machine | 2.43, 2.49 | 2.55, 2.58 |
| The same on a second machine | 2.36, 2.91 | 2.68, 2.61 |

In a profile, selecting and validating the plan take 0.9% of a node's CPU, and sampling 1.4% while it runs.
