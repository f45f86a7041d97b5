# A lowered `MAXVALUE` exhausted a sequence

Suspected by a model, and confirmed against PostgreSQL 15. After one `nextval` and `MAXVALUE 20`, `nextval` failed, and a dump's `setval` of 32 was out of bounds.

**Cause.** Any change of bounds abandoned the reserved blocks, and the stored position is the end of the last block.

**Fix** (33a8419). A node keeps the part of its blocks that lies within narrowed bounds, and `last_value` is shown within the bounds.

The stored state does not say which reserved values are unused, so a node without a block still got `2200H`. It now asks the other nodes, and each gives up one value
(`table/sequence_transfer.go`). It takes none that precedes its own last one. That costs a round trip for each such value and for each `2200H`, or 1 s if a node is down. The method is part of protocol version 4.

**Other places.** `MINVALUE` of a descending sequence, and `CYCLE`, which wrapped early. A model testing clients found that a position of `setval(..., false)` beyond the
new bound was clamped to it, which repeated a value. It now counts as exhausted. PostgreSQL refuses that `ALTER SEQUENCE`.

**Test.** `sequence_bounds.sql`, `sequence_position.sql`, `TestNodesShareTheReservedValuesOfAnExhaustedSequence`.
