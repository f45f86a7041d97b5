# A lock holder that waited for a commit was terminated late

Found by a model testing [an earlier fix](lock-holder-terminated-late.md). With `unavailable_timeout = '60s'`, a cut-off holder of an advisory lock heard nothing for 60 s
if it was committing, taking another lock, or being closed for an idle timeout. Another session had the lock after 45 s.

**Cause.** The wait for the outcome of a commit ignores cancellation, which would only make the outcome unknown. The wait for a release knew nothing of the lease.

**Fix.** The loss of a lease ends every commit of the session, with `40003` if it was sent. The statement's context carries that limit, so it covers the commits of lock grants,
sequences and schema changes too. No wait for a release outlasts the session's leases.

**Elsewhere.** `pg_advisory_unlock` waited 45 s in the same way.

**Cost.** Not measured: one context lookup and one uncontended mutex for each commit.

**Test.** `TestBusyLockHolderIsTerminatedAtTheEndOfItsLease`.
