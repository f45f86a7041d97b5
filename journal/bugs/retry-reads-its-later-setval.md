# A retry read the effect of its later `setval`

Found by a model testing the fixes to transactions. A query string stored `last_value` and then called `setval(1000)`. After a conflict it stored 1000 instead of 5.

**Cause.** Since 2bd6b8d a retry skips the call. Only `nextval` checked for a call that the attempt had yet to reach.

**Fix.** The session records the position that the call overwrote, and a retry reads that until it reaches the call.

**Other places.** `pg_sequences` and a `nextval` after `ALTER SEQUENCE` had the same defect.

**Test.** `TestRetryDoesNotObserveItsLaterSetval`.
