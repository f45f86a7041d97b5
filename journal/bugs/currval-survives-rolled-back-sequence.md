# `currval` outlived a rolled-back sequence

Found by a model testing clients. `currval` of a new, unused sequence returned 500.

**Cause.** The session keeps these values by OID, and a rollback frees the OIDs of its transaction.

**Fix** (78770f5). A rollback removes the values of the sequences whose OIDs it frees. A key of the state's identifier would lose `currval` at `RESTART`.

**Other places.** `ROLLBACK TO SAVEPOINT` frees OIDs too. `lastval` reads the same values.

**Test.** `TestCurrvalEndsWithRolledBackSequence`.
