# Differential fuzzing of functions

## Problem

In 0.2.0, `jsonb_set` destroyed nested objects. Functions were checked against about 640 chosen expressions, none of which set a
member of a nested object, and the query fuzzer called few functions. The manual also listed several different results as accepted.

## The fuzzer

`test/differential/calls` takes its targets from the registry (900 overloads, casts and syntax forms), so a new function is fuzzed
without being listed. It sends the same text over the wire to the engine and to PostgreSQL 15.18. Calling the Go functions directly
would be faster, but would miss constant folding and overload selection, both of which had defects.

Each extension of the generator found a new kind of defect:

| Generator | Found |
| --- | --- |
| Typed literals with boundary values | Differences under more than 100 names in the first 200,000 calls: regular expressions, the text of floats above 2^53, the last digit of `corr`, JSON escapes, ignored array dimensions |
| Window frames of 50 rows | `sum` and `avg` of `bigint` were wrong by orders of magnitude: merging partial sums read a `numeric` as an integer |
| Arguments of other types that cast implicitly | `lower` of a `name` must use the collation C; missing overloads select another function |
| Untyped literals | The SQLSTATE of `'50000.5'` as a `smallint` |
| Nested calls | Folding an operation on NULL hid the error of its other constant operand |

With the `jsonb_set` fix reverted, the default run of 50,000 calls at first had only one difference, because a random path rarely
exists in a random document. With dense documents for path functions it has 12.

Runs of a million calls, each on new seeds, after the fixes of the run before:

| First seed | Differences | Cause |
| --- | --- | --- |
| 1000 | 1 | The order of an empty `int2vector` and an empty array; excluded |
| 5000 | 1 | PostgreSQL misrounds `0.99999999999999999999 ^ 2.5` (checked with Python's `decimal`); excluded |
| 7000 | 1 | The SQLSTATE of a malformed time with the label `J`; fixed |
| 9000 | 1 | The same for a timestamp; fixed |
| 11000 | 2 | The SQLSTATE of a malformed interval; fixed |
| 15000 | 3 | `to_char` of -12 hours, fixed; two further cases of PostgreSQL's defects, for which the exclusions were widened |
| 19000 | 3 | Zero with a huge exponent; `SUBSTRING ... SIMILAR` ignores the collation; fixed |
| 30000 | 0 | 2,033 calls were refused with `0A000`, and 1,496 excluded |

So further runs should be expected to find one to three differences per million calls. Some are known and not fixed: with
`-only 'literal$'`, 400,000 calls from seed 17000 had 18. Those examined were hexadecimal numbers in ISO intervals (`P0x1Y`), a day of the
year after a nine-digit year, which PostgreSQL wraps, and the SQLSTATE of a malformed zone name. Each is an error in regionsql.

## Regular expressions

Patterns were translated for package `regexp`. That cannot be repaired: PostgreSQL first fixes the extent of the whole match by the
pattern's first preference and then divides it among the groups, which neither of `regexp`'s two modes does. Its matches cannot be
cancelled either. Refusing such patterns was no option, since `(.*?)(\d+)` is ordinary. Package `sql/regex` runs a nondeterministic
automaton in both directions: a part ends where its forward run meets the backward run of the rest. Its first 300,000 calls differed
only where PostgreSQL found one pattern too complex.

It was slower than `regexp`, so `HasMatch` caches transitions on ASCII. Nanoseconds per 85-byte text (`go test ./internal/sql/regex -bench .`,
single runs on a loaded machine):

| Pattern | `regexp` | Automaton | With the cache |
| --- | --- | --- | --- |
| Literal | 158 | 382 | 75 |
| Anchored | 152 | 441 | 57 |
| Email address | 878 | 2,245 | 160 |
| Absent, ignoring case | 1,740 | 2,389 | 371 |

Functions that need the extent, and non-ASCII text, still run the uncached automaton.

A first test of `statement_timeout` passed for the wrong reason. Its text of a million bytes was too large for constant folding,
while 30,000 bytes are matched in the planner, which had no context. Folding now runs with a cancelled context, so any function that
runs long enough to check it is left for the execution.

## Other decisions

- **Inexact `numeric` functions** used `apd` with ten guard digits and rounded twice. `sqrt` is now an exact integer root, and the
  others use `big.Float`, which also removed the limit of 5,000 digits. The scale of a result follows PostgreSQL's coarse estimates.
- **The `jsonb` document `[]`** sorts first in PostgreSQL. Changing its key would need a migration of every such index. Stored keys
  stay, and the planner uses them only for equality.
- **Sliding `sum` and `avg` of floats** merged partial sums, which changes the rounding. They now add each frame in order, as
  PostgreSQL does, at the cost of rows times frame length instead of rows.
- **PostgreSQL's own defects** (wrapped overflows, a negative `json` index counted in the wrong array) are not copied. They are
  exclusions, listed in `docs/sql-types.md`.
