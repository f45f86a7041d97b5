# Forwarded statements that waited 2 s stalled their row for a minute

Found by models testing the core and progress. After one lock of 2.5 s, remote decrements with `RETURNING` took 50 s, and so did the row's other writers.

**Cause.** A forwarded statement is rolled back after 2 s, and ran again at its gateway. There each took a cross-region exclusive lock for half a second, which
made the next forwarded statements wait 2 s too.

**Fix.** After a lock wait, only one statement for each row and gateway runs there. The others are forwarded again, with their age. Forwarding all again could
starve one that needs over 2 s of unbroken waiting, and a longer limit would delay cancellations.

**Elsewhere.** Each attempt also began `lock_timeout` anew, so 5 s took 7 s. The interrupted wait now counts.

**Cost.** Each gateway still takes one cross-region lock: the reproduction's longest latency is 5.8 s with six gateways. A waiter is absent from its queue for one
round trip in each 2 s, which `lock_timeout` does not count.

**Tests.** `TestForwardedWaitersDoNotAllBecomeCrossRegionLocks`, `TestLockTimeoutSpansTheAttemptsOfAForwardedStatement`.
