# Holders of a shared advisory lock were terminated

Found by a model testing progress. With 36 holders of one shared lock, requests got `58R01` and sessions were terminated on a healthy cluster.

**Cause.** All grants of a lock were one global row, which every holder rewrote each 3 s.

**Fix.** Each grant is a row under the lock's prefix. A request reads the rows of the other modes, and S9 refuses the later of two rivals. A key for every
acquisition was rejected, because a busy lock would leave tombstones for each waiter to scan. A key is reused instead, and a random token tells its grants apart.

**Elsewhere.** Table locks share the code. Their cache first kept only a table's last row, which `TestDeadlocksHaveOneVictim` caught.

**Tests.** `TestManySessionsKeepASharedAdvisoryLock`; `TestConcurrentRequestsOfConflictingModesHaveOneWinner` guards the exclusion.

**Cost.** The keys are part of format version 4. An older row lies at the prefix itself and has the same encoding, so it counts until it expires.
