# Comparisons could not be cancelled

Found by a model testing SQL. About 100 bytes of SQL occupied a processor long after `pg_terminate_backend`.

**Cause.** The loops of `?|`, `?&` and `ANY` had no check for cancellation. Neither has `types.Compare`, and shared elements let a small value stand for terabytes.

**Fix.** The loops check. Arrays and records are [limited to 1 GiB](nested-record-overflows-stack.md), counting shared elements each time.

**Other places.** `array_position`, `array_remove`, `array_replace`, `@>` and `&&` parse a large `jsonb` operand for each element, and now check too.
`jsonb - text[]`, `ltrim` and `translate` were already quick.

One comparison of two `jsonb` arrays of 900 MB still ran 5 s after its timeout. The comparison operators, `GREATEST`, `LEAST`, `min` and `max` now check between elements and fields.
A sort of five such arrays ran for 18 s under a timeout of 0.3 s. It now checks before it encodes or compares a large value.

**Left as it is.** A sort or a grouping is not interrupted within the encoding or comparison of one value.

**Test.** `TestStatementTimeoutEndsPlanningAndComparisons`.
