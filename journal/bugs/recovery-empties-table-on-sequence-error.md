# A failing `nextval` made a recovery omit all rows

Found by a model testing the latest fixes. A copy lacked a rewrite with `USING nextval(pg_get_serial_sequence(...))`, or a fill whose lost original had
nearly exhausted its sequence. The recovery printed and omitted every row.

**Cause.** Any error in one column omitted the row. The recorded catalog had only the relations that constants name, and the conversion had no search path.

**Fix.** A row that fails is converted with a minimal set of substitutions: NULL for a column, no entry in a new index, or the old value of a key column whose
expression cannot be repeated. The output names them. An exhausted sequence supplies values outside of its range, which no row has drawn; reusing the lost
values could collide with other regions' rows. If an expression computes a name, the record keeps the table and its sequences.

**The same mistake elsewhere.** Two old rows with one new primary key overwrote each other without a report. The second is now printed; that check remembers
128 MiB of keys for each rewrite. Within one page, such rows, or equal entries of a unique index, violated an invariant and ended the new voters' processes. An import now writes each key once.

**What remains.** A row whose own values give no primary key, or a taken one, is printed and omitted: the table cannot hold it. The original statement
succeeded, so a lost commit had changed or deleted that row. Recoveries of two regions used the same out-of-range values until [a later fix](repeated-fills-repeat-sequence-values.md).

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks`.
