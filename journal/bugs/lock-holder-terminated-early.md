# A cut of 22 s terminated a lock's holder

Found by a model testing progress. The documented limit is 30 s.

**Cause.** A session had one validity for all grants. A renewal could miss a grant in progress, so it was dated 6 s back. A failed renewal was retried only after 3 s.

**Fix.** A renewal extends exactly the grants that it has written, from its own start, and is retried after 250 ms.

**Test.** `TestLockHolderSurvivesACutWithinItsLease`.
