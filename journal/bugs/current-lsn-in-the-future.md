# The current LSN covered commits that had yet to begin

**Symptom.** Found by a model that tested the clients; 0.4.0 has it too. A consumer took `pg_current_wal_lsn()`, copied the table, and streamed from that position. It lost 5 of 5 rows that were inserted just after the copy.

**Cause.** The position must follow every acknowledged commit, so it is the clock plus its uncertainty. It was returned at once.

**Fix.** The function and `IDENTIFY_SYSTEM` wait until every clock has passed the position.

**Cost.** About twice the clock bound, once in a statement of the client and for each call in a routine.

**Test.** `TestCurrentLSNSeparatesEarlierCommitsFromLaterOnes`.

A model that tested this fix found the position frozen within a PL/pgSQL routine, even after its `COMMIT`. Each call in a routine now takes a new one (`TestCurrentLSNAdvancesWithinAProcedure`).
