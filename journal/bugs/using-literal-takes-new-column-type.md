# `USING` read its literals as the new type

Found by a model testing clients. `USING NULLIF(c, '1970-01-01 00:00:00')::timestamptz` on a text column kept the sentinel.

**Cause.** Date and time literals were fixed in the scope of the changed table, but the expression runs on the old row.

**Fix** (9e05ddf). `storeRowExpression` takes the table whose row the expression reads.

**Other places.** Checks, defaults, indexes and generated columns do run on the changed table.

**Test.** `using_literals.sql`.
