# A cut-off lock holder was terminated late

**Symptom.** Found by a model testing recorded histories. An idle holder of an advisory lock on a cut-off node got its `58R01` after about 34 s plus
`unavailable_timeout`, instead of 30 s. With a timeout of 20 s, another session had the lock 9 s earlier.

**Cause.** Closing the session waited for a release that could not reach the global log, before the error was sent. The lease was also checked only
between renewals, which block for up to 6 s.

**Fix.** A session that is terminated with `58R01` does not wait for its release, which continues in the background. A task of its own checks each lease at its end.
Table locks share this code. Other terminations still wait, so that their locks are free when the client hears of them.

**Cost.** One more goroutine for each session that holds such locks.

**Test.** `TestCutOffLockHolderIsTerminatedAtTheEndOfItsLease`: 54 s of virtual time without the fix.
