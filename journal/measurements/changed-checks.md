# Checks that changed with the fixes of overload, locks and subscriptions

A model that had written none of these changes read each one.

| Check | Change | Verdict |
| --- | --- | --- |
| `TestSaturatedNodeRefusesQuicklyAfterIntermittentBacklogs`, and the test of the quota | They have their forms of 0.4.0 again | Restored |
| `TestRefusalsPerPassAreBounded` | The cap doubles for a time, and ends after 3 s | Looser on refusals. 0.4.0 had no bound on that wait, although its limits named 400 ms |
| `TestSuddenExcessIsRefusedWithinTheBurstTimeout`, which is new | It covers three times the capacity instead of four | **Weaker.** Uncapped refusals passed it, but lowered the shop's goodput below that of 0.4.0 |
| `TestGlobalCommitIsRefusedBeforeItsPrepares`, which is new | Its transaction has buffered writes | A remote reservation is now refused earlier, which another test checks |
| The expected value of a padded sequence after a recovery | The skip is shorter | As strict: still an exact value |
| The tests of a quota for each peer | They test windows, which replace those quotas | A new design, not comparable line by line |
| Only a transaction's first query gets `53000` | A later statement can too | **A narrower promise.** [A gateway learns only then which leader a block needs](../design/admission-control.md) |
| `TestCommitOfAStalledHoldWaitsForAPrecedingLock` | A timeout ends the stall | As strict. The old setup needed the deadlock that was fixed |
| `TestRetryOfARejectedGuardCommitsBesideOtherUpdates` | Another write fails the first attempt | As strict: the assertions are unchanged |
| `TestWaitForAGlobalLockSpreadsOnceWithinTheBudget`, `stall.txt` | The writer is interactive | As strict. The other kind now yields, which a restored subtest checks |
| `TestDequeuesThatWaitInAnotherGroupStillFillTheirWindow`, which is new | The 49th dequeue waits, instead of getting `53000` | That refusal was [a bug](../bugs/lock-waiters-filled-windows.md). The count of 48 is unchanged. Only the author of this change has read it |
| The test of a transfer of the global leadership | It allows no error | Stricter |
| Three tests of net changes in `test_decoding` | They run under cluster version 5 | Unchanged there. New tests cover version 6 |
| Three tests of a resumed initial copy | They expect the result of an uninterrupted copy, followed by the changes | As strict, with PostgreSQL's order of triggers |
| Two outside reproductions of the guides | Copies run the commands that the guides now give | The originals still fail. The guides were wrong. Filling `region_from` in existing rows stops the tables' writers |

The same model checked the argument that [a lock on a hot row either waits for the WAN or can be lost](../design/lock-scheduler.md#why-a-lock-on-a-hot-row-still-admits-a-reservation), and found it valid
while a hold commits without its row's leader. The estimate of a tenth of the checkouts is not measured.

It also checked two other arguments. [Goodput of 80% at four times the capacity](../design/admission-control.md#goodput-or-prompt-refusals) needs a refusal to cost under a sixteenth of a transaction: that follows, but
the cost of a refusal is inferred, so it does not prove the goal impossible. [Range boundaries](../bugs/unreplicated-keys-leave-region.md#range-boundaries) cannot be hidden from a node that routes by them, but a second level of routing would fix that leak.
