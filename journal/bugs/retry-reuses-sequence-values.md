# A retry reused values of a restarted sequence

Found by three models, testing schema changes, clients and histories. `TRUNCATE ... RESTART IDENTITY; INSERT ...` met a conflict and was retried. It stored
rows 1 to 3, and the next insert got 1 again. A restart by another session had the same effect.

**Cause.** A retry reuses the first attempt's draws, so that it leaves no gap. They were matched by OID. A restart gives that OID a new state, from which nothing had been reserved.

**Fix.** A draw records its state and the options under which it was reserved, and is reused only under the same.

**Other places.** A forwarded statement carries its gateway's draws, and they omitted the state and the generation. They now have both, which is part of protocol version 4.

**Test.** `TestRetryDrawsAgainFromARestartedSequence`.
