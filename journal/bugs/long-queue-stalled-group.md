# Timeouts in a long lock queue made its group unavailable

Found by a model testing progress. When 12,000 waiters of one row reached `lock_timeout`, updates of another row took 10 s, and got `58R01` and `40003`.

**Cause.** Each cancellation tried all remaining waiters again, under the group's mutex.

**Fix.** In a queue of over 64 waiters, the cancellations of one tick share one such pass. A pass no longer searches for each waiter's position. The other row's
slowest update then took 23 ms.

**Elsewhere.** A release still visits every waiter, but the row's next exclusive lock cannot end before that pass has, so those passes do not pile up.

**Cost.** In a long queue, a request that waited only for a cancelled one is granted up to 20 ms later.

**Test.** `TestCancellationsInALongQueueShareOneRetry`.
