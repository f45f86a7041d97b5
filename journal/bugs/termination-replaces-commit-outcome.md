# A termination replaced the outcome of a commit

Found by a model testing clients. A gateway was paused for 32 s during commits of sessions with advisory locks. Most of the stored commits were answered with `FATAL 58R01`.

**Cause.** The expired lease terminated the session, and the connection sent that cause in place of the commit's `40003`. `pg_terminate_backend` and a
shutdown did the same with `57P01`.

**Fix.** `40003` is never replaced. The test also showed that a commit which succeeded over a second after the termination lost its reply to the write deadline,
which is now renewed.

**Other places.** Under an `unavailable_timeout` below 2 s, a commit had only that long to learn its outcome. It now has the promised 2 s.
The commit protocol aborts only before a request can have arrived, or after a refusal or a fence. `examples/checkout` repeats every transaction under
its order's key and reports any other failure as unknown, so it needed no change.

**Tests.** `TestTerminationKeepsTheOutcomeOfACommit`, `TestCommitLearnsItsOutcomeDespiteAShortUnavailableTimeout`.
