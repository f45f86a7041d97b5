# `setval` committed a value from a stale read

Found by a model testing faults. Under `max_staleness`, `SELECT setval('keys', max(k)) FROM stock` missed acknowledged rows, and `nextval` then returned their keys.

**Cause.** Only a plan that changes or locks rows counted as a write.

**Fix.** A plan that calls `setval`, `nextval` or an advisory lock function reads fresh data and refuses the hint, also through a view or `EXPLAIN ANALYZE`.

**Other places.** A block could read the maximum in one stale query and pass it to `setval` in the next. `setval` now validates the earlier reads first.

**Test.** `TestSequenceAndLockCallsReadFreshData`.
