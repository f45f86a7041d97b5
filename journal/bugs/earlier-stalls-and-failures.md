# Outcomes of earlier stalls and failures

At e00228e a model listed what the journal and the developers' notes had left unfixed: 28 hangs or stalls (H), 25 broken bounds or other promises (B), and 20 unexplained or flaky failures (F).
This entry gives each its outcome. Figures under "Symptom" are from the original observation.

- **Speed only** means that no promise of the docs is broken, so the code is unchanged. Unless the row names a run, that judgment comes from reading.
- **Open, not attempted** means that no attempt to reproduce or fix it is recorded after e00228e. **Analysed** refers to [open-cut-and-timeout-bugs.md](open-cut-and-timeout-bugs.md), which says what a fix needs; none was built.
- **A brief attempt** is one by a model testing e00228e, whose number of runs was not recorded. It is weak evidence.
- Scripts are in `test/knownissues/testdata`. The **runs on 78b5410** used real processes, on two cores of a loaded machine.

## Hangs and stalls

| Row | Symptom | Outcome |
| --- | --- | --- |
| H1 | 2.0% of operations failed at the peak on 45 machines, nearly all with `53000` | Open, not attempted: it needs separate machines. No script |
| H2 | A cut raises the other regions' CPU by 73% | [Reduced](../design/planned-restarts-and-cuts.md#a-cut): faults/cut-raises-cpu-elsewhere.py |
| H3 | Healing a cut on 300 nodes stalls another region for 1.3 s | Open. Not reproduced in a brief attempt on one machine. No script |
| H4 | 100 concurrent bulk transactions get no answer for 15 s | Speed only: the deadlocks are real and [no waiter starves](slow-lock-queues.md). progress/bulk-transactions-stall.py shows the delay |
| H5 | A deadlock victim's retry closes the same cycle again | Not reproduced in a brief attempt. No script |
| H6 | Locks on a regional and a global row in different orders take seconds | Speed only: the deadlocks are real, and [all commit in order](slow-lock-queues.md). `TestOppositeLockOrderOfARegionalAndAGlobalRowStillGivesAStall` shows the delay |
| H7 | Local locks on a hot row queue without bound | Speed only: [the queue is fair](slow-lock-queues.md), and `lock_timeout` and the limit of waiters bound it. progress/local-lock-queue-grows.py shows the delay |
| H8 | Five nodes that were short of CPU collapsed under price changes | Open, not attempted. No script |
| H9 | A long hold of one group's mutex stops the proposals of all groups | [Fixed](busy-group-stops-node.md) |
| H10 | Repricing in batches stalls catalog reads for up to 1.8 s | Speed only: it misses a latency goal of 75 ms that the docs do not promise, and no read is recorded as failed |
| H11 | Many small repricings stall reads for 2.4 s; in one run 14% of a region's pages failed | Open, not attempted. No script |
| H12 | Loading the catalog on 45 machines changes the global leader | Open, not attempted: it needs separate machines. No script |
| H13 | With `direct_commit = on`, a cut leaves healthy rows unreadable | Open. Reproduced, no attempt at a fix recorded: faults/direct-commit-blocks-healthy-rows.py |
| H14 | A group stays down if one of three voters is lost and another reboots uncleanly | No fix possible: the rebooted voter cannot prove that its disk is current (S12), and a commit may be on it and the lost voter alone. [Trusting it](older-disk-reuses-frame-numbers.md) loses that commit |
| H15 | A node that missed much of the global log answers `58R01` for 27 s | Speed only: promise 3 lets a node refuse what it cannot serve fresh, and no time is promised for catching up |
| H16 | An open `CREATE TABLE AS`, or DDL with a read of `pg_catalog`, blocks all DDL | [Fixed](open-create-table-as-blocks-ddl.md) for the first: `TestOpenSchemaChangeBlocksNoUnrelatedOne`. Open for the second, with no script |
| H17 | `regionsql.ranges` takes 25 s on 300 nodes | Speed only: no time is promised for that query |
| H18 | Long readers delay a range move, and a hand-over refuses writes | The delay is speed only: no time is promised for a move. The writers' bound is [mostly fixed](move-blocks-writers.md): `TestMoveAwaitsAnOpenReservationWithoutBlockingWriters` |
| H19 | A busy leader with a slow network is not replaced | [Fixed](../design/slow-leaders.md#limits) |
| H20 | Global voters that receive few packets keep changing leaders | Open, not attempted. No script |
| H21 | A failure of the global leader stalls some reads for 1 s | Open. Reproduced; a fix needs another commit phase: `TestGlobalFailoverStillGivesAStalledLocalRead` |
| H22 | A parallel call may miss a change of leader (from reading the former router) | Open, not attempted. No script |
| H23 | A slow disk read may delay a connection's other requests (from reading older code) | Open, not attempted. No script |
| H24 | Draining a long lock queue is quadratic, and made other rows unavailable | [Fixed](long-queue-stalled-group.md) for timeouts: `TestCancellationsInALongQueueShareOneRetry`. A release still visits every waiter, but those passes do not accumulate |
| H25 | A saturated disk causes no refusals; logins and Parse bypass admission | Speed only: admission is promised only for a transaction's first query. The related bypass by `EXECUTE` is [fixed](execute-bypassed-admission.md): `TestExecuteWaitsForAdmission` |
| H26 | While a table is locked, a stall of the global log delays ordinary statements | Open. No script. In 2 runs on 78b5410, repeated pauses of 1.5 s in two of three regions delayed a local update of another table for up to 3.8 s. A run without the lock did so too, so they do not show this bug |
| H27 | A bulk `UPDATE` that lost its locks runs to its commit before `40001` | Speed only: the docs promise `40001` at the commit after a lost lock, and nothing earlier. Not run |
| H28 | The store retries a failed flush without a pause | Open, not attempted. No script |

## Bounds and other promises

| Row | Symptom | Outcome |
| --- | --- | --- |
| B1 | The audit saw refusals up to 0.63 s after `unavailable_timeout` | Two causes are [fixed](late-refusal-after-slow-read.md): `TestUnavailableTimeoutCountsTheDelayOfAnAnsweredRead`. That they explain the audit's runs is inferred |
| B2 | After three kills, a global write outlasts its timeout | [Fixed](global-write-outlasts-timeout.md), except for the lease wait of the last attempt |
| B3 | A transfer of the global leadership fails commits that have a short timeout | Open, analysed: faults/transfer-refuses-commits.py |
| B4 | Overload refusals take up to 1 s | Open, [one attempt failed](open-cut-and-timeout-bugs.md#attempts-that-failed): progress/late-overload-refusals.py |
| B5 | Goodput under overload fell to 74% | Speed only: 80% is a benchmark's goal, and the guarantees name no goodput |
| B6 | A sudden overload gave `40003` and `58R01`, not only `53000` | Open, not attempted. No script |
| B7 | Cross-region blocks that lock a hot row get `53400`, possibly for minutes | [Fixed later](hot-row-refused-every-retry.md). Reproduced in 3 of 3 runs on 78b5410, where one client was refused at each of 83 to 168 attempts, and not in 1 without other writers. No fix attempted: the refusal is the [budget](../../docs/contention.md#the-budget) at work. Each admitted block stops the row for half a second, so serving the three clients of progress/hot-row-refuses-every-retry.py within 20 retries each would stop its buyers for most of the time |
| B8 | Losers of a race for a unique key get `40P01`, or `23505` after seconds | [Fixed](unique-race-false-deadlock.md) for `40P01`, unless a fault delays a withdrawal by over 1 s: `TestLateWithdrawalDoesNotFailTheLoserOfARaceForAUniqueKey`. The delay is speed only, since lock waits have no promised bound: `TestRaceForAUniqueKeyStillGivesAStall` |
| B9 | Such a loser silently releases its earlier row locks | [Fixed](unique-race-released-locks.md): `TestRaceForAUniqueKeyKeepsEarlierLocks` |
| B10 | Blocks that only read get `40001` | Fixed for [old snapshots](aged-snapshot-failed.md) (`TestOldReadingBlockFailsOnlyForASecondUncertainRow`) and [later changes](reader-moved-past-uncertainty-limit.md) (`TestS5ReaderMovesItsSnapshotOnlyToTheUncertaintyLimit`). Open, with no script, if both rows change within the clock bound: S5 then requires a newer snapshot, and the client has already seen the older one |
| B11 | An application that never retries loses some of its first checkouts to `40001` | Open. One run on 78b5410 gave `40001` to 6 of the first 48 blocks that read and then wrote one row, and lost no update. No script: it breaks no promise, since the docs require clients to retry such blocks |
| B12 | A commit lands under another session's `LOCK TABLE` | [Fixed](commit-under-table-lock.md): `TestCommitInProgressDoesNotLandUnderATableLock` |
| B13 | A table's first serial insert needs every region | [Fixed](first-serial-insert-needs-every-region.md) for a new or truncated table: `TestFirstDrawOfAnEmptyTableNeedsNoOtherRegion`. Open after `setval` or explicit keys |
| B14 | A bounded-stale read of a cut-off row with an undecided write fails | [Fixed](stale-read-below-undecided-write.md): `TestStaleReadOfAPartitionedRegionStepsBelowAnUndecidedWrite`. Open, with no script, for a bound that ends between the oldest prepare and the row's own |
| B15 | A long reader gets `40001` after a replica restarts | [Fixed](restarted-replica-failed-readers.md): `TestLongReaderOutlastsTheRestartOfItsReadReplica` |
| B16 | Killing the leader in a flash sale gives thousands of `40003` | [Fixed](../design/forward-receipts.md) |
| B17 | An insert gets `40003`, not `58R01`, as its region loses its majority | No fix possible while the first request is the commit (S19): it may be in a silent voter's log, so `58R01` could be false. One run on 78b5410 gave `40003` at the timeout of 5 s, which the docs allow |
| B18 | Two concurrent drains both pass the quorum check | [Fixed](drain-loses-quorum.md): `TestOnlyOneOfTwoConcurrentDrainsPasses` |
| B19 | A stopping node refuses cancel requests | [Fixed](stopping-node-refused-cancel.md) |
| B20 | One voter with a full disk stops inserts into all its groups | Open, not attempted. No script. It is the [documented](../../docs/operations.md#a-full-disk) `53100` |
| B21 | Statements that reach the memory limit together all fail | Open, not attempted. No script. It is the [documented](../../docs/limits.md) `53200` |
| B22 | A hash join above the memory budget fails; plans are worse after a restart | Open, not attempted. No script. The failure is a documented limit |
| B23 | An `UPDATE` that joins a hot row twice deadlocks | [Fixed](rejection-beside-hold-deadlocked.md): `TestRejectionsBesideHoldsOnTheSameRowDoNotDeadlock` |
| B24 | Four valid forms in views, and Sequelize's `ENUM`, get `0A000` | Two forms are [fixed](view-refuses-valid-expression.md): `stored_expressions.sql`. The other two name functions that do not exist. `ENUM` needs the unsupported `DO`: open, not attempted, no script |
| B25 | With `leader_routing = on`, a client that is just sending a statement loses its connection | Open, not attempted. No script. Closing such sessions is what the setting is documented to do |

## Unexplained failures

F1 to F3 have common evidence. They did not repeat in 11 runs on real processes (1,032,296 operations, 220 faults) before the fixes that followed e00228e.
On 3260751, 32 runs (1,027,623 transactions, 336 faults) and 1,000 simulation seeds showed no lost or partial commit. None of this explains the original failures.

| Row | Symptom | Outcome |
| --- | --- | --- |
| F1 | In two simulation seeds, stock did not match the orders | Not reproduced in those 11 and 32 runs and 1,000 seeds |
| F2 | One seed left prepares and lock owners a minute after its clients ended | Not reproduced in those 11 runs |
| F3 | One SQL history saw half of a commit after the global leader was killed | Not reproduced in those 11 and 32 runs and 1,000 seeds. 623dbf5 fixed a matching bug, but the link is inferred |
| F4 | Learned locks collapsed a region; four feedback loops were fixed without proof of the cause | Open, not attempted. No script |
| F5 | Seed 202053: a cross-region commit took over 4.5 s while one node was partly cut off | Open, not attempted. No script. Its [fix](../measurements/final-fault-runs.md) comes from reading |
| F6 | Seed 520013: a damaged byte and a cut left the global group without a majority for 4 s | Open, not attempted. No script |
| F7 | One `cut-link` run missed read locality: 221 of 224 | Open, not attempted. No script |
| F8 | `TestS5UncertaintyUsesThePrepareTime` passes without its rule | [Fixed](weakened-checks.md): it detects its mutation again |
| F9 | `TestS16HoldThatTurnsLocalWaitsForThePrecedingLock` passes without its rule | Open, not attempted. No script. `TestS16PrecededHoldCoversNoLocalPrepare` [covers the rule](../design/core-layout.md) |
| F10 | `TestS21RestartedReadReplicasEndWithTheSameRows` detected its mutation in 23 of 24 runs | Open, not attempted. No script. The test [repeats its scenario](../design/lock-liveness.md) three times |
| F11 | A clock that keeps making small steps stops its node from serving | Open, [one attempt failed](open-cut-and-timeout-bugs.md#attempts-that-failed): `TestRepeatedSmallClockStepStillGivesAFalseError` |
| F12 | Scenarios with a slow leader or a cut missed their bounds, mostly on contended cores | Open, not attempted. No script of its own; see H19 |
| F13 | Writes stalled for a second on a store of 22 GB with a shared disk | Speed only: the docs allow write throttling of up to 2 minutes |
| F14 | A dropped table's space returns after five to six minutes | Speed only: the docs promise about six minutes |
| F15 | One benchmark run failed most operations, and others fell seconds behind | Open, not attempted. No script |
| F16 | Just after loading, writes had a p99 of 135 ms or more | Speed only: it misses a benchmark's latency goal, which is no promise |
| F17 | `TestWiderEscrowMatchesExclusiveLock` got `53400` in 1 of 30 runs | Not reproduced in [180 runs](../measurements/locality-review.md) after its presumed fix, all before e00228e |
| F18 | `TestOnlyTheNodeWithASlowNetworkIsSlow` failed 21 of 300 runs | Not reproduced in [600 runs](../design/slow-leaders.md) of its loss cases after the detector's rewrite, all before e00228e and with one longer limit |
| F19 | A flash sale's rate halved, and 8% of the region's other checkouts failed | The rate is speed only, and [combining updates](../design/flash-sale.md) restored it except for updates that assign or return a column. The failures are open, not attempted. No script |
| F20 | Adding three nodes to a nearly saturated region failed 379 operations | Open, not attempted. No script |
