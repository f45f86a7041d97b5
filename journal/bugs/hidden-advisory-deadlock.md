# 10,000 row locks hid an advisory deadlock

Found by a model testing progress. Beside an unrelated block with 12,000 locks, a cycle of a row lock and an advisory lock never ended.

**Cause.** The detector derived waits from the list behind `pg_locks`, which each node truncates.

**Fix.** It asks the leaders for the edges that they report to the detector of row locks.

**Test.** `TestManyRowLocksHideNoAdvisoryDeadlock`.

**Cost.** A new method in protocol version 4.
