# A session without locks got `40P01`

Found by a model testing the lock and portal fixes. A single `INSERT` failed behind a `LOCK TABLE` that was polling a paused node.

**Cause.** During that poll the locker still publishes its previous blockers, which included the session's last transaction.

**Fix.** A session that holds no table or advisory lock ignores a cycle that ends with a wait for one.

**Test.** `TestSessionWithoutLocksIsNoDeadlockVictim`.

**Remaining.** By the code, a session that holds an unrelated lock can still get this `40P01`. That was not run.
