# Sequences repeated values during and after an unfinished global recovery

**Found by** a model testing the fixes to recovery.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Clients that kept retrying during `region recover global` drew 1, 2, 3 again | The quorum returns before the transaction that advances the sequences | `nextval` and `setval` fail with `58R01` while the catalog's recovery ID is older than the global fence. A call that spans the recovery takes no block of an earlier generation |
| After an interrupted global recovery, a region's recovery ignored its backup's sequences | It took the old recovery ID to mean that nothing was lost | It first runs the missing step |
| After an interrupted and repeated one, an old backup undid a surviving `setval` | The repetition does not know where the surviving log ended, so every backup counted as newer | It uses the last write of the sequence's descriptor or generation row |
| A backup undid a later forward `setval` in the transaction of an `ALTER SEQUENCE` | The commit recognized a `setval` only by a backward move | The session records the call |

**Options.** A reservation could run the missing step itself, but would race with the command, which knows the exact end of the log. Storing that end in the
fence would change a stored format.

**Elsewhere.** Column fills draw through the same function. Blocks that were reserved earlier are revoked by the step.

**Cost.** Sequences return one transaction later than the quorum, or after the repetition of an interrupted command. In a cluster that has
had a global recovery, each `nextval` also reads the cached catalog's version; not measured.

**Tests.** `TestS21SequencesAreUnavailableUntilTheyHaveSkippedLostValues`, `TestS21BackupAdvancesTheRightSequencesAfterAnInterruptedGlobalRecovery` and
`TestS21BackupKeepsAForwardSetvalInTheTransactionOfAnAlterSequence`. The call that spans a recovery has no test of its own.
