# Sequence calls used the wrong version of a sequence

Found by a model testing schema changes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An open transaction drew 101 after another's `RESTART WITH 100000`, and 1 a minute later | It took the state's identifier from its snapshot. The collector then deleted that state, which made it look unused | The transaction that reads the generation for each call also looks the sequence up. A dropped one gives `40001` |
| After `ALTER SEQUENCE ... CYCLE`, `nextval` and a rollback, values repeated | Uncommitted options were applied to the shared state | Such calls move a position in the session, which the commit stores if the shared one is unchanged |
| After `INCREMENT 50` and `INCREMENT 1`, one session drew 1, 82, 2 | Blocks were cached by options, so the old options revived their block | One cache for each state, which drops blocks of other options |

**Rejected.** PostgreSQL blocks other sessions from `ALTER SEQUENCE` on. A lock on the state row would do that, but a rollback to a savepoint keeps row locks, so the
transaction's next reservation would wait for the transaction itself.

**Other places.** `setval` and `last_value` had the first two defects as well.

**Tests.** `TestOpenTransactionSeesARestartOfItsSequence`, `TestCallsAfterAlterSequenceShareItsOutcome`, `TestAlteredSequenceConflictsWithConcurrentDraws`, `TestRevertedAlterSequenceRevivesNoBlock`.
