# Checks that could not fail in 0.4.0

A model read the commits of 0.4.0 for weakened tests and promises, and listed 33 actions. This is the result of each.
The runs used 5 cores of a machine with a load average of 50 to 100. "Under load" means that other tests saturated those cores too.

| Id | Weakness | Result |
| --- | --- | --- |
| W1, W9, W16, W24 | A damaged manifest went undetected, although the docs promised that | [Fixed](../bugs/damaged-manifest-revives-rows.md), and asserted for a replica and for an only voter |
| W2 | No mutation named the checker of random SQL histories | Two do: unrecorded point reads, and unrecorded scans. Each gave "no serial order" in 20 of 20 runs, and only that verdict counts |
| W3 | A test that failed in the shared build detected all its mutations | Each also runs with no mutant selected. All 525 passed. It must fail twice to fail the command |
| W4 | `sim region-loss` did not require the certificate of zero loss | [It does](../bugs/certificate-withheld-without-cause.md), or one of the known reasons |
| W5, W25 | The upgrade test ignored failed checkouts, and ran beside all packages | It bounds them at 2%, and has its own stage |
| W6, W17 | A Python error counted as a reproduced bug, and a failed setup as a fix | [Four verdicts](../../docs/testing.md#known-issues), each with its own message. `.ci/run` checks the free disk space |
| W7 | A slow machine passed for the bug of small clock steps | In virtual time, it requires `58R01`, and none in its control |
| W8 | Two failed audits were not repeated, and 7,135 seeds did not run | Left to the long runs of the next release |
| W10 to W15 | The guarantees omitted exceptions | They, the known issues and the upgrade guide state them. The group without a quorum has an expected failure |
| W18, W19 | Two known issues were reclassified, not fixed | Kept: a CSV file with a byte order mark must load, and PostgreSQL leaves that upsert's order unspecified |
| W20 | No test showed a busy leader's handover | `TestBusySlowLeaderHandsOver`, whose mutation was detected in 20 of 20 runs |
| W21 | Three closed bugs said "Open" | They and three more name their fix and test |
| W22 | A script that depended on timing could not fail | See below. Five still cannot fail on the absence of their bug |
| W23 | The other scripts sleep for fixed times | **Not changed.** No setup failed, also under load |
| W26 | A test of cancellation raced a real timer | `TestStatementIsCanceledAmongItsChecks` uses a hook, and counts allocations. Its first two forms passed without the checks in schema changes, since later layers check too |
| W27 | Mutations could be detected by chance | 76 name a test that seems random by its name or text. 70 were detected in 20 of 20 runs, and the six slowest in 5 of 5. **The survey of all tests by repetition was not repeated** |
| W28 | A restarted voter could lose to an older backup | [Fixed](../bugs/plan-ignores-unapplied-move.md): `TestS20OlderBackupDoesNotReplaceTheMovedRowsOfARestartedVoter` |
| W29 | The exit of old nodes after a heal | `TestS21OldNodesNeverReachTheRecoveredCluster` asserted it already |
| W30 | The refusal of `SET direct_commit = on` | Added to `TestDirectCommitsOfRelease030AreResolved` |
| W31 | The warning and the sources of a recovery from mixed sources | Added to `TestS20UnreplicatedTableIsKeptWholeOnlyIfItIsExported` |
| W32 | A query before a `COPY` in a request with a conflict | `TestConflictAfterAQueryAndACopyStoresNoRow` |
| W33 | The row count and the freed space after a refused load | `TestBulkTransactionReservesDiskSpaceForItsRewrite` and `TestLargeClearFreesDiskSpaceWithoutFurtherWrites`. [Part of the space stays in use](../bugs/refused-load-keeps-disk-space.md) |

## The known-issue scripts

| Scripts | Runs that showed the bug | Fails without the bug |
| --- | --- | --- |
| Clock steps, the global failover, the change of locality, the two lock orders and the unique race, now in virtual time | 20 of 20 each, under load | Yes |
| Seven that had no timing marker | At least 6 of 6 each, 4 under load | Yes |
| `rolling-restart-fails-backup`, `queue-without-skip-locked`, `overloaded-sale-loses-goodput` | At least 12 of 12 each, most under load | Yes, newly |
| `overloaded-queue-loses-goodput` | 12 of 12, but once only by a refusal after 573 ms, against 500 | No |
| `late-overload-refusals` | 9 of 9, but once by 0.51 s against 0.5 | No |
| `overloaded-shop-loses-goodput` | 4 of 12. While the other overloads share its core, it measures a capacity of under 25 a second, and causes no overload | No |
| `bulk-transactions-stall` | 3 of 4. Load also slows the single transaction that it compares with | No |
| `cut-raises-cpu-elsewhere` | 0 of 6 at its old threshold of 30%. It is not fixed: the rise was 6 to just under 30%, and -9 and 1% without a cut. The threshold is now 10% | No |

The nine clients that lock two rows in the *same* order also wait up to 13.5 s for a transaction, in virtual time. So the old script's bound of 4 s for one transaction
did not tell the orders apart. The test compares the longest time without any commit: 0.64 s, against at least 1.0 s.
