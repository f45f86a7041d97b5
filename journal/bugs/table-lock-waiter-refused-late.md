# A waiter for a table lock is refused 2 s late in a cut-off region

**Open.** **Found by** [the check of the promises of 0.5.0](../measurements/promise-check-0.5.0.md), on real processes.

**Symptom.** A `LOCK TABLE` waits for a holder in another region, and 0.6 s later its own region is cut off. It gets `58R01` 4.1 s after the cut with an `unavailable_timeout` of 2 s,
and after 7.1 s with one of 5 s. A waiter for a row lock or an advisory lock is refused at most 40 ms late. Two inserts that waited for a table lock were also refused 4.1 s after a cut, with a timeout of 2 s. 0.4.0 is as late.

**Probable cause,** from reading. The waiter's deadlock check calls the holder's node, for up to `transport.MaxFailureDetectionTime`. That wait is not counted, and each attempt of `commitGrants` starts a new `kv.UnavailableTime`.

**No fix was tried,** because the release was frozen.

**Test.** [An expected failure](../../test/knownissues/table_lock_outage_test.go).
