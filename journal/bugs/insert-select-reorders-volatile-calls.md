# `INSERT` reordered volatile calls

Found by a model testing clients. `INSERT INTO t (id, thread_id) SELECT nextval('s'), currval('s')` stored the previous id in `thread_id`.

**Cause.** The select list was evaluated in the order of the table's columns.

**Fix** (a753ecb). A volatile source is evaluated in its own order, before the other columns' defaults.

**Other places.** `VALUES` with several rows had the same defect. PostgreSQL evaluates a single row in the table's order.

**Test.** `insert_order.sql`.
