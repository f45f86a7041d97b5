# A move purged the only copy outside its region

**Symptom.** Found by a model reading the code, and reproduced by the test. A region was lost after a move whose target's read replica lagged, and the
moved rows of any age were gone.

**Cause.** The purge reached the source's read replica before the rows had reached the target's.

**Fix.** While a read replica of the source is current, the purge waits until one of the target has closed a timestamp after the hand-over. It gives
up after five minutes, so that a full disk elsewhere cannot stop a region's moves.

**Related.** A repeated recovery that had found a further copy committed there an attempt which its first run had aborted in another group. A source's
abort now rules that out.

**Cost.** A move ends at least two round trips between regions later. Requests do not wait for that.

**Tests.** `TestS20MoveKeepsItsSourceUntilACopyOfTheTargetHasTheRows` and `TestS20RepeatedRecoveryKeepsAnAbortOfItsFirstRun`.
