# A stored literal took the type of its first use

Found by a model testing SQL fixes. A view with `'01/02/2020 14:00' BETWEEN start_date AND end_time` returned a row that ended at 13:00.

**Cause.** A session-dependent literal is stored as the text of its value. Both comparisons shared one literal, and the first made it a date.

**Fix.** `splitSharedLiterals` first expands such a `BETWEEN` or `IN` into comparisons with a literal each, in views and in all other stored expressions.

**Test.** `ddl/testdata/portable/default_literals.sql`.
