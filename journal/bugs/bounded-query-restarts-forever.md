# A query with a small staleness bound restarted until its timeout

Found by a model testing the fixes to transactions. A query with `max_staleness(10ms)` of busy rows in several regions ended with `57014`.

**Cause.** Since 32f514b each restart applied the bound again, and so took a new uncertainty limit.

**Fix.** The step records the bound that it has applied, also for a portal that starts before its Execute.

**Test.** `TestRestartDoesNotRenewTheStalenessBound`. Two versions with rows of one region did not show the bug.
