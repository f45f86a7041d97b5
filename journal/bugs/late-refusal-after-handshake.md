# A forwarded statement was refused late after a heal

**Symptom.** Found by a model running the audit, in seed 8. Just after a cut healed, three queries were refused 0.57 to 0.72 s after
`unavailable_timeout`, by nodes of the returning region. Those of one gateway ended at the same instant.

**Cause.** Each query waited for most of its timeout, and was then forwarded. The gateway waits for a forwarded statement without a limit, since the
receiver enforces the timeout. But the cut had closed the connections, so the statement first waited for a handshake: with the reply, four round trips of 180 ms.
The handshake is inferred from these times. A model reproduced the late refusal in virtual time.

**Fix.** A forwarded statement is not sent while its connection is being established, if its waits exceed a quarter of the timeout and the rest is shorter than a
handshake. The gateway dials and retries, and refuses the statement at the timeout. Nothing has been sent by then, so this is safe for writes too.
Without the first condition, a timeout below three round trips would refuse writes in a healthy cluster.

**Elsewhere.** Reads without locks are abandoned at the timeout. A lock request that is not forwarded can still pass it by a handshake.
A forwarded statement that is sent just before the timeout is refused one round trip after it.

**Cost.** A forwarded statement that would have succeeded up to a handshake after its timeout is now refused.

**Tests.** `TestUnavailableTimeoutBoundsTheHandshakeOfAForwardedQuery`, and `TestForwardedWriteOverANewConnectionSurvivesAShortTimeout` for the first condition.
