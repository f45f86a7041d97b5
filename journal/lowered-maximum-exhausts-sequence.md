# A lowered `MAXVALUE` exhausted a sequence

Suspected by a model, and confirmed against PostgreSQL 15. After one `nextval` and `MAXVALUE 20`, `nextval` failed, and a dump's `setval` of 32 was out of bounds.

**Cause.** Any change of bounds abandoned the reserved blocks, and the stored position is the end of the last block.

**Fix** (33a8419). A node keeps the part of its blocks that lies within narrowed bounds, and `last_value` is shown within the bounds. A node without a block still gets `2200H` while another holds the remaining values: the stored state does not say which reserved values are unused.

**Other places.** `MINVALUE` of a descending sequence, and `CYCLE`, which wrapped early.

**Test.** `sequence_bounds.sql`.
