# The SQL write path

## Problem

Every call of the transaction layer can be a round trip. A constraint check per row makes a multi-row statement, a
cascade or a `COPY` cost a round trip per row.

## Design

- A batch assumes that its new unique keys are free, and verifies that with one locking read per 8,192 rows. It holds
  the writes back until then. Reading first would need every row, and the slots of its `RETURNING`, to be saved.
  Only `ON CONFLICT` has to read first.
- All foreign keys of a statement share one deduplicated read of existence only, so a price change does not conflict with an order line.
- A referential action handles all removed keys at once. A child table without an index is scanned once, not once per parent.
- An update reports only the columns whose values differ. One that changes nothing writes nothing.
- Escrow forms are evaluated per execution in 64-bit arithmetic, because literals become parameters. Any NULL, overflow
  or inexact scale falls back to the exclusive lock, which reports errors exactly. Constraints that a guard implies, or that
  the delta moves away from, are not sent.

## Measurements

`go test ./internal/sql/dml -bench .` on a shared 32-core AMD EPYC, one run, with the transaction layer replaced by a stub:

| Statement | Time | Allocations | Calls (`TestStatementsMakeFewCalls`) |
| --- | --- | --- | --- |
| Escrow `UPDATE` | 0.19 µs | 0 | 1 `Add` |
| `UPDATE` by key | 0.94 µs | 0 | 1 `Get` |
| `INSERT` of 3 rows with a foreign key | 0.96 µs | 0 | 2 `Get` |
| Upsert that updates | 1.1 µs | 1 | 1 `Get` |
| `DELETE` of 3 rows by prefix | 0.92 µs | 0 | 1 `Scan` |

## What failed

An `INSERT` into a table homed elsewhere called `nextval` at the gateway, was then forwarded, and called it again, so
the first row of a table got the id 33. The in-memory store did not show this; the same scripts on a whole cluster did.
Such a statement is now forwarded before it evaluates anything.
