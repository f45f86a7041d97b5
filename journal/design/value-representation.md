# The representation of SQL values

## Problem

A checkout and its queries may use 2 ms of CPU for 21 statements, and each statement decodes, computes and prints tens of
values. A Go interface allocates for every string, UUID, decimal and integer above 255.

## Options

| Option | Outcome |
| --- | --- |
| An interface with one type per SQL type | Not built, because of the allocations. |
| A 24-byte struct | Not built: a UUID or an interval needs 16 bytes beside the pointer and the kind. A UUID could alias its row, but not when parsed from text. |
| A 32-byte struct: pointer, two words, kind | Chosen. Four fields is the most that the compiler keeps in registers. |
| `numeric` always in apd | 232 to 279 ns and 2 allocations to compute and print `total + price * quantity`. |
| `numeric` as an inline scaled int64, `math/big` beyond | Chosen: 41 to 56 ns and no allocation. apd remains for `sqrt`, `ln`, `exp` and `power`. |

Three runs each of `go test ./internal/sql/types -bench . -benchmem`, on a shared 32-core AMD EPYC. Encoding and decoding
a key of text, bigint and uuid takes 99 to 110 ns without allocation.

## Keys depend on the value, not on the column

A `numeric(10,2)` key could be a scaled integer, which is shorter. But then each lookup value needs converting to the
column's scale, with a special case for every bound that is not representable (`price > 1.005`). Keys encode the value
alone instead: `int2`, `int4` and `int8` share one encoding, and so do numerics of all scales. Each value starts with a
tag, so a key can be cut at a column boundary without the schema. Rows do use scaled integers, which escrow needs.

## What the comparison with PostgreSQL found

- About 600 model-written expressions with results recorded from PostgreSQL 15: 2 differed on the first run. One was a
  bug (`extract(epoch from time)`), and the other was the last digit of `cbrt(27)`.
- A one-off run of 101,276 generated calls and casts, over the non-volatile functions and operators, found wrong
  results in six more places: a date accepted as an interval, `width_bucket` at its upper bound, `to_char` without a digit
  pattern, `array_agg` of empty arrays, and the casts `bool::name` and `char::bytea`. What remains is in the handling of invalid or
  infinite input: another SQLSTATE, or an error on one side only.
- The assumption that Go's `math` would do was wrong: more than ten functions, `power` and `ln` among them, differed from PostgreSQL in
  the last digit. The parser needs cgo anyway, so they now call the C library.

## jsonb is its canonical text

A `jsonb` value aliases its row and prints without conversion, which suits documents that are stored and fetched whole.
The first version built a tree for every operator. Reading the text in place, and caching parsed `to_char` templates, closed
most of the gap. Milliseconds for a scan of 100,000 rows on one node; one run each on a heavily loaded machine, so only
large ratios mean anything:

| Query | First version | Now | PostgreSQL 15 (no parallel workers) |
| --- | --- | --- | --- |
| `count(j)` (unchanged; shows the noise) | 111 | 47 | 14 |
| `j->>'key' = '1'` | 551 | 106 | 37 |
| `j @> '{"dims":{"w":1}}'` | 465 | 188 | 44 |
| `to_char(ts, 'YYYY-MM-DD HH24:MI')` | 1,279 | 115 | 57 |
| `count(DISTINCT j)` (still builds trees) | 1,171 | 960 | 108 |

## Output size

Each level of `ROW(ROW(...))` doubles the quotes of its text, so a 300-byte query can describe an exabyte of output. An
error result on `AppendText` would add a branch to each caller for this one case. The array and record encoders raise the
error as a panic instead, which the session already recovers.
