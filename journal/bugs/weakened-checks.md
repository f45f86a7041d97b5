# Checks that had been weakened

A model read the git history up to e00228e for tests that were loosened after a failure, and for tests that fail or miss their
mutation now and then. The tables give each outcome. A second model, which wrote none of the changes, [reviewed them](#independent-review).
A mutation is an entry of `test/mutation`: it removes one rule, and its test must then fail. E is `--max-clock-offset`.

## Availability and locality

| Check | How it was weakened | Outcome |
| --- | --- | --- |
| 99% of the shop's sampled reads are local | Failed probes were left out, so one success could meet it (00e7b30). | **Restored**, except for failures in or of a cut-off region and under `overload`, where refusals are the promise. The scenarios were not rerun, and the figure in docs/performance.md was not remeasured. |
| `TestCatchUpAfterACutStallsNoOtherRegion` | Local writes got 3 s instead of 1 s, and reads in the healed region lost their bound of 200 ms (e677a1e). | **Restored**, beside the newer check. 59 of 59 runs pass, with at most 710 and 141 ms. |
| `TestLossIsFoundInEitherDirectionAmidJitter` | 4.5 s instead of 3 s to detect 10% loss (8f55a27). | **Not restored:** 3 s fails 2 of 500 runs. The old test was wrong: detection counts random losses, and the promise for a slow leader is 5 s. |
| Progress in the simulation after a failed link or three dead machines | 4.5 s + 4E, although 3 s is promised. | **3 s for local increments**, whose longest gap in 262 such faults was 1.2 s. Cross-region and exclusive writers keep the wider bound: their gap includes cross-region transactions besides the stall, and reached 2.9 s. |
| Errors that the audit accepts | `58R01`, `40003` and class `53` passed without a fault. | **Tightened** to a fault and the stall allowed after its repair (at least 3 s), except `53400` (checked by shape) and `40003` after a client's interruption. One run of all 16 faults passes. Faults cover most of a run, and the check does not ask whether the fault concerns the rows. |
| The audit's three kills | At once instead of in turn, after a stall of 5.0 s (f8d5ddb). | The old form passed 4 rounds. **Not restored:** kills up to 2.7 s apart can cause two elections, which the check would count as one stall. |
| The audit's counters | Near 2^50 instead of 2^60, after transactions of over 40 s (f8d5ddb). | The old form passed one short run (3 rounds of `loss`), which does not show that the long waits are gone. **Not restored:** at 2^60 decrements lock exclusively, so they would not test escrow. |
| The audit's `-locked-rows` | 32 instead of 1, after transactions of over 40 s. | With 1, one run of all 16 faults passed (160,708 commits, no violation). The default stays 32. |

## Mutations and rare failures

| Test | Symptom | Outcome |
| --- | --- | --- |
| `TestS12SnapshotWaitsForVotersThatItDoesNotKnow` | Its mutation survived. | Since b9f72290 the ancestry record exposes the older disk first. The node now restarts until that record has overflowed. Detected in 100 of 100 runs. |
| `TestS21OldNodesNeverReachTheRecoveredCluster` | Its mutation survived once. | Both the refusal of a join and the lineage check stop an excluded node. That the latter won their race is inferred: it did not recur in 20 runs. One more node now reaches only a member that it does not know, which the lineage check never asks. Detected in 20 of 20. |
| `TestS5UncertaintyUsesThePrepareTime` | Its mutation survived, and moved to a unit test (8ba21ed). | The second leader's hybrid clock trails the fast one by only 4 to 7 ms, so it passed the commit timestamp during the commit's 10 ms. The test adds round trips of 4 and 2 ms. **Mutation restored**, detected in 200 of 200. |
| `TestS11NewLeaderKnowsHoldsFromACheckpoint` | Its mutation was deleted (0e2b172). | The old mutation causes a nil dereference, which does not count as detection. **A new one** drops the checkpoint's attempts, and is detected in 50 of 50. |
| `TestS20ReturningGatewayDoesNotUseTheOldLeader` | Its mutation was deleted (3bc15fb). | **Restored**, and detected. |
| `TestS16HoldThatTurnsLocalWaitsForThePrecedingLock` | Its mutation survived, and moved to a unit test (0b2c8a3). | **Not restored**; 18 other timings miss it too. The buyer's commit takes about 280 ms, as a global one does, so its hold no longer turns local. The likely cause, not bisected, is 4664d75e: the condition of the rolled-back remote update stays in the read set. `TestS16PrecededHoldCoversNoLocalPrepare` covers the rule. |
| `TestS21RestartedReadReplicasEndWithTheSameRows` | It repeats its scenario three times to detect its mutation. | Unchanged. One scenario missed it 4 times in 90, and the test in none of 30: about 1 in 10,000 if independent. The cause of a miss was not found. |
| `TestWiderEscrowMatchesExclusiveLock` | `53400` in 1 of 30 runs, before bacd899. | Unchanged. 89 of 89 pass. |
| `TestOnlyTheNodeWithASlowNetworkIsSlow` | Failed 21, then 1, of 300 runs, before the detector's rewrite. | Unchanged. 500 of 500 pass. |

## Locks

| Check | How it was weakened | Outcome |
| --- | --- | --- |
| `TestWaitForAGlobalLockDoesNotSpreadToOtherRows` | It first exhausts the row's budget (2e14c98). | **Restored** beside the later form: a stalled transaction that the server can repeat now loses its locks for a hold on any row. An interactive one keeps them on a row that is not hot, and `TestWaitForAGlobalLockSpreadsOnceWithinTheBudget` bounds that wait. |
| The wait allowed by the test that made up for it | 40 ms instead of 10 (e4384f0). | **20 ms**, the leader's tick; 200 of 200 pass. 10 ms was below the tick, and is not promised. |
| SQL histories | Bulk transactions on one seed in six instead of two, and 60 histories instead of 100 (39aa3af, 0a5f4b6). | **Restored.** 8 bulk seeds at `-concurrency 100` pass too (1,637 histories, no stall). The healthy test takes about 45 s a seed on a loaded machine. |
| Tests of lock convoys and overtaking scans | Deleted with the queue's rewrite (2e14c98). | **Two restored**, as the scripts scans.txt (stricter: no scan passes) and convoys.txt. batches.txt corresponds to two more. Two tested yielding and a grace period of 1 s, which no longer exist and are not promised. |
| A retried transaction does not starve | The SQL histories report only a stall of all clients. | They never retry, and are unchanged. **The new** `TestRetriedTransactionsDoNotStarve` gives each of nine clients 2 virtual minutes to commit. Of seeds 1 to 40, seven fail (16, 17, 20, 21, 25, 30, 31), which is the known issue `hot-row-refuses-every-retry`. In seed 20 two clients get `40001` 241 times instead. The default seeds, 1 to 4, passed 16 runs each. |

## Recovery

| Check | How it was weakened | Outcome |
| --- | --- | --- |
| The first uninterrupted recovery succeeds after a survivor's power loss | `58R01` and a retry after a global recovery were accepted (ff6ee5d). | **Narrowed** to runs where every majority of global voters has an absent or power-cycled one. The original is impossible there: the rebooted voter cannot prove its disk (S12), and an entry may be only on it and the absent voters. |
| Partial commits do not exceed the printed count | Unchecked after a survivor's restart (12aa372). | **Restored.** The new runs with a lagging copy skip the count, the overall total and the index repair if the command prints "unknown" (seeds 53 and 63 exceeded the count then). Each row and each total stays bounded. |
| The overall total, the index repair and the gap since the loss | Skipped or shortened after a survivor's restart. | **Restored.** If the restart takes the global quorum (seed 46, gaps of 3.5 s), the gap is checked up to the restart and over the last 3 s. |
| The source of a global recovery is the replica on node 9 | Any read replica passes (35b738e). | Unchanged. The test requires the rows that node 9 had saved, and `TestS21RestartedReplicaWithFurtherRowsIsTheSource` with its mutation pins the choice. |
| A SQL `COMMIT` across a fence fails and stores nothing | Replaced by a constructed request (3bc15fb). | **Restored** as `TestS20CommitThatWaitedOutAFenceFailsAndStoresNothing`; 10 of 10 pass. |
| Stock matches orders after a recovery from replicas and an older backup | A mismatch is required (ff6ee5d). | Unchanged: [no disk has the orders after the backup](recovery-keeps-partial-commits.md). |
| Direct commits survive a recovery | The workload is new; a tolerance was added after seed 25 failed. | A commit that is missing in all regions passes if it was acknowledged after the printed timestamp of its gateway's region ("Aborted everywhere" in docs/regions.md). This still needs a second reader. |

## The remaining checks

"Confirmed" means that the reviewing model read the change and found the old form wrong, or the new one as strict. No run supports that unless the row names one.

| Check | How it was weakened | Outcome |
| --- | --- | --- |
| `TestTransferOfTheGlobalLeadershipCausesNoLateRefusal` | Accepts `58R01` for up to twice the timeout of 500 ms (4d610f2). | The strict form is the **expected failure** `transfer-refuses-commits`. In 4 runs, 4 or 5 commits were refused, after 0.48 to 0.79 s. The docs give a sent commit 2 s to learn its outcome. |
| Successive reads in the SQL histories | Nothing after a write statement counted as a reread (fe038a2). | **Narrowed** to the rows that the statement may write, whose reread can return the transaction's own write. 12,587 histories pass. The limit to a first reader of one row is confirmed: the docs promise no order for more. |
| `0A000` in the function fuzzer | No limit. | **Limited** to 1% of the calls. About 0.2% are refused. |
| The SQL histories' timeout | 1 minute instead of 40 s, and no report of the slowest (ac1e12f). | Unchanged. `TestRetriedTransactionsDoNotStarve` now bounds the time of each client. |
| Seven mutations | Moved to targeted tests. | Confirmed: the former tests remain, and CI requires each mutation to be detected. |
| Two tests of the proposal pacer | Deleted with it (64ebd86). | Confirmed: they tested its intervals, which no document promises. |
| `TestS16SlowParticipantCannotPushTheCommitPastAHold` | A commit may fail 10 ms earlier (3b9faf8). | Confirmed: that is one log interval, by which the hold's timestamp can be earlier. The check of the stored value is unchanged. |
| `53400` in the random schema test | Accepted from up to a tenth of the blocks with an exact lock. | **Not restored.** The strict form is the expected failure `hot-row-refuses-every-retry`. |
| One-statement transactions in the benchmark of shared rows | No longer in a block (4c64b34). | The same expected failure. The random shapes have at least two statements, so they still run in blocks. |
| `TestMixOfAllShapes` | Replaced by `TestMixedCarts`, on two regions (4a1d1c0). | **Not restored:** it took five minutes. `TestEveryShapeCommitsInRepeatedRuns` checks the answers of all shapes, on one node per region. |
| The timestamp of a bounded-stale read | May lag by E if the bound is smaller (82dae0f). | Confirmed: such a read must then miss no acknowledged write, and its timestamp comes from a clock that may be E behind. |
| PostgreSQL passes the history checker | Up to five readers are omitted. | Confirmed: only a reader that missed a concurrent commit is omitted, and only for PostgreSQL. |
| The shop's bounded-stale reads | The value from before a restock is accepted (22f46d7, 8bc31a7). | Confirmed: only that exact value passes, and only if the restock was acknowledged within the bound. |
| Setup of the differential tests | Up to 60 tries on `55006` (2afd460). | Confirmed: it repeats only a range move in the setup, never a compared statement. |
| Exclusions of the differential tests | Rules for differences from PostgreSQL, functions of the environment, two arrays of vectors, and a reference without merge joins. | **Not restored**, and not examined one by one. docs/sql-types.md lists the differences. |
| Escrow with two or more guards | `22003` and `0A000` are not compared. | Confirmed: SQL leaves the order of the guards open. |
| The audit's allowances | 0.5 s on each bound, 2 s for a sent commit, and no check of a paused gateway or of writes with an unknown home. | Unchanged. The 2 s are documented, and real processes need some allowance. Tests in virtual time allow 0.3 s. |
| Refusals under overload | Only their p99 is checked. | The strict form is the **expected failure** `late-overload-refusals`, which checks the slowest. From reading: refusals are capped at one for each admission, and happen only once a pass. Lifting the cap [costs goodput](../design/admission-control.md), and leaves the wait in the socket. [A trial](open-cut-and-timeout-bugs.md#attempts-that-failed) still missed the bound. |
| The audit and the race detector in CI | No audit, and two directories. | Unchanged: the audit asserts durations, which a shared machine can miss. |

## Caveats in the documents

Those about restarting a read replica, constraints on rows from a backup, `CREATE TABLE AS`, `NOWAIT`, the memory of functions and most cases of lost locks
are gone with their bugs. The others remain true.

"Every statement in a cut-off region ends within the timeout, lock waits included" was not restored. It holds for row locks and schema changes, but a wait for an advisory lock
ends 6.1 s after the cut, and one for a table lock 7.1 s, since the region can read their grants for that much longer (`TestWaitsForOtherLocksEndInAPartitionedRegion`).

## Independent review

| Change | Finding |
| --- | --- |
| Failed locality probes count | **Corrected.** A scenario with a cut could never pass: 90 of 121 probes succeed there, as promised. `TestFailedLocalityProbeCounts` and `TestExpectedFailureOfALocalityProbeDoesNotCount` check both sides. |
| The audit accepts errors only around faults | **Corrected.** Faults without a bound on their stall got no time after their repair. Seed 3 failed for a `40003` 1.2 s after the end of 5% packet loss, when its node closed a stalled connection. |
| The other restored checks | Confirmed. The healed cut passed 72 further runs, the S5 test 100, and the simulation 24 seeds. |
| `TestRetriedTransactionsDoNotStarve` | **Corrected.** It counted `53400` as a commit, so a client that never committed passed. |
| The additions to `TestS12SnapshotWaitsForVotersThatItDoesNotKnow` and `TestS21OldNodesNeverReachTheRecoveredCluster` (d12e31b1) | Confirmed. They remove no assertion, and both detect their mutations. The ancestry record has its own tests. |
| A sleep of E/5 in `TestS5ReaderMovesItsSnapshotOnlyToTheUncertaintyLimit` (ca2e9486) | Confirmed. It makes the test stricter: with the rule removed, the test fails 100 of 100 runs with the sleep and 0 of 100 without. |
| The tests of OID numbering | **Extended:** a missed or abandoned upgrade is now also checked through a backup. The restore test writes its own backups, since those of the fixtures name no release. Backups by the binaries of 0.1.0, 0.2.0 and e00228e kept their OIDs, in one run each. |
