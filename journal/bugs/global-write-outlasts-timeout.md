# A global write outlasted its timeout after several failures

**Symptom.** Found by a model testing faults. Three nodes died 1.5 s apart, the global leader among them. A global write with an `unavailable_timeout` of 2 s succeeded after 6.1 s.

**Cause.** The write waited at the leader for the read lease of the first dead node (S13). When the leader died too, the gateway had no report of what it had waited for, and took all
the time until the leader's last reply for a lock wait, which does not count. So the retry began with most of the timeout, and waited for two more leases.
We had guessed that the fix needs a deadline at the leader.

**Fix.** A leader announces a write only once it has its locks, and the gateway's own replica applies that announcement. After a failed attempt, the time since then counts
against the timeout. The fence still decides the outcome, so `58R01` stays true. In four runs the slowest write ended in `58R01` after 2.8 to 3.0 s.

**Rejected, from reading.** Counting the whole attempt: a long lock wait would then fail at any failover. A leader that refuses after a short wait, so that the gateway counts and retries:
a slow holder could starve every write.

**Cost.** A write that would have succeeded after its timeout now fails. A commit with global writes adds one map entry at its gateway; not measured.

**The last attempt.** One that succeeded took the 2.4 s of a lease and its commit wait, where a sent commit is allowed 2 s beyond the timeout: 2.6 s with a timeout of 100 ms.
This needed no deadline at the leader either. With a timeout below 1 s, the gateway logs an abort record 1 s after the announcement. A longer timeout covers the lease, so those writes still succeed.
A write that is large enough to be paced is exempt, since it also waits for its turn. A write to a table without read leases has no announcement, and no such wait.

**Test.** `TestOnlyTheLeaseWaitOfAFailedGlobalCommitConsumesTheUnavailableTimeout`, `TestWaitForTheLeaseOfADeadNodeEndsWithinTheOutcomeTimeout`.
