# Referential actions ran in the wrong order

Found by a model testing schemas. `UPDATE users SET id = id - 1` changed a conversation's key twice, and left its message at the intermediate key, which belonged to another conversation.
`DELETE FROM customers` deleted an invoice through its order, although the invoice referenced the customer with `RESTRICT`.

**Cause.** Each foreign key ran once over all removed keys, and found all children before it changed any. All cascades ended before the first check.

**Fix.** `dml/action_order.go` follows PostgreSQL's trigger queue: by row, then by the creation of the key, and breadth first. One search per row would cost a round trip each.
So a round still searches once per foreign key, and then follows each changed child in memory through the later events that it matches.

**Elsewhere.**

- A large `DELETE` runs cascades early to free memory. It now does so only if all its actions commute, and otherwise drops just the keys without children.
- A cascade looked up the region of the intermediate key instead of copying it.
- The key of `region_from` got a second OID when it was created, which put it last.
- Rows that became each other's ancestors exchanged their regions forever. Once a move repeats, children follow only to a lower region number, so the cycle settles.

**Tests.** `internal/sql/dml/testdata/portable/action_order.sql` is recorded from PostgreSQL 15. `TestRandomReferentialActionsMatchPostgres` generates graphs of keys. It showed that the first
version still checked `SET DEFAULT` too late. `TestLargeMutationsStayWithinTheMemoryBudget` expected a `DELETE` to succeed that PostgreSQL refuses. It now expects that refusal, and then deletes as many rows with valid references.

**Cost.** A statement that relied on a later cascade to satisfy `NO ACTION` fails, as in PostgreSQL. A large `DELETE` whose actions do not commute keeps its keys with children in the memory budget.
[Scan order](checks-depend-on-scan-order.md) and [streaming](cascading-delete-exceeds-budget.md) describe how both costs were later reduced.
