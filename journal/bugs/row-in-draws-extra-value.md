# `IN` evaluated a volatile row for an item that a constant excludes

Found by a model comparing `IN` with PostgreSQL 15. With a new sequence, `(nextval('s'), 1) IN ((1, 0), (1, 1))` is true there, as it was here while the items shared one value. Now it is false.

**Cause.** `bindRowInList` binds a copy of the row for each item. PostgreSQL folds `nextval('s') = 1 AND 1 = 0` to false without the call. Here the call runs first.

**Fix.** The same held for every `AND` and `OR`. One with a volatile operand now evaluates its constant operands first. Folding them would miss `WHERE`, whose literals become parameters.
An aggregate with a volatile argument is dropped if only a folded comparison reads it.

**Test.** `TestScripts/postgres/volatile_operands`, recorded from PostgreSQL 15.
