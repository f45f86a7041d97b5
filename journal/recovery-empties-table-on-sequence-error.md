# A failing `nextval` made a recovery omit all rows

Found by a model testing the latest fixes. A copy lacked a rewrite with `USING nextval(pg_get_serial_sequence(...))`. The recovery printed and omitted every row.

**Cause.** The recorded catalog had only the relations that constants name, and the conversion had no search path.

**Fix.** If an expression computes a name, the record keeps the table and its sequences. The conversion searches the table's schema.

**What remains.** The rows are still omitted if a computed name refers to another relation, or if the repeated fill exhausts its sequence, which continues
after the values of the lost backfill or from a later `RESTART`. No fix was tried for these.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks/computed_sequence_name`.
