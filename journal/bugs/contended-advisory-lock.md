# A contended advisory lock stayed held

Found by a model testing progress. Of 126 sessions that took one lock once each, 4 got it in 56 s and 23 got `58R01`.

**Cause.** Every waiter that saw the lock free wrote its row, and after two conflicts locked that row from its own region. The release queued behind them, timed out, and was not repeated.

**Fix.** Reads of grants take no row locks, and only one waiter of each node attempts a lock at a time. The first change alone ended the `58R01`,
but 126 waiters still needed over 90 s of virtual time.

**Test.** `TestContendedAdvisoryLockPassesToEveryWaiter`.
