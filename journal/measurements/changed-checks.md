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
| `TestDequeuesThatWaitInAnotherGroupStillFillTheirWindow`, which is new | The 49th dequeue waits, instead of getting `53000` | That refusal was [a bug](../bugs/lock-waiters-filled-windows.md). The count of 48 is unchanged, and a second model got 100 with the fix removed, so it is as strict on that. The wait has no upper bound but the refusal |
| The test of a transfer of the global leadership | It allows no error | Stricter |
| Three tests of net changes in `test_decoding` | They run under cluster version 5 | Unchanged there. New tests cover version 6 |
| Three tests of a resumed initial copy | They expect the result of an uninterrupted copy, followed by the changes | As strict, with PostgreSQL's order of triggers |
| Two outside reproductions of the guides | Copies run the commands that the guides now give | The originals still fail. The guides were wrong. Filling `region_from` in existing rows stops the tables' writers |

The same model checked the argument that [a lock on a hot row either waits for the WAN or can be lost](../design/lock-scheduler.md#why-a-lock-on-a-hot-row-still-admits-a-reservation), and found it valid
while a hold commits without its row's leader. The estimate of a tenth of the checkouts is not measured.

It also checked two other arguments. [Goodput of 80% at four times the capacity](../design/admission-control.md#goodput-or-prompt-refusals) needs a refusal to cost under a sixteenth of a transaction: that follows, but
the cost of a refusal is inferred, so it does not prove the goal impossible. [Range boundaries](../bugs/unreplicated-keys-leave-region.md#range-boundaries) cannot be hidden from a node that routes by them, but a second level of routing would fix that leak.

## Checks that changed for release 0.5.0

Another model, which had written none of these, compared the old and new code of each. It ran none of them.

| Check | Change | Verdict |
| --- | --- | --- |
| `TestSequenceInAFunctionStillGivesValuesBeyondItsColumn` | It shows an `INSERT` in a function, instead of a default | As strict. The old case is fixed, and its regression test requires exact values |
| The expected failure for a backup's checkpoint | It is a regression test | Stricter: it searches the disks of both other regions |
| The expected `55006` of `pg_restore --jobs` | Deleted | `TestFirstStatementOfAQueryWaitsForAnIndexBuild` sends the same query during the same build, and requires its result |
| The tests of damaged files | Shared helpers | As strict, with one more comparison. The callers now make the write that moved out of `stopAndReadFiles` |
| `TestRollingUpgrade` | It needs `-regions`, bounds failed checkouts at 2%, and fails on a panic | Stricter in `.ci/run`, with the same 14 steps. **`go test ./...` no longer runs it, and `-full` needs `-regions 5` to match its old form** |
| `TestFixtureOfEveryReleaseIsReadable` | It needs a fixture of each format from 1 to 5, instead of any | Stricter. The bound is the oldest supported version, so it will not require one of version 6 |
| The runner of the known-issue scripts | Each of its three runs needs a verdict line | Stricter on broken scripts and failed setups, which were skipped or accepted. A run that succeeds excuses earlier broken ones |
| The global failover and the change of locality, in virtual time | Each has a control | The same 300 ms and `58R01`. The second no longer asserts that the change is still running. Neither runs on real processes now |
| The clock steps | Every 400 ms instead of 1 s, and only `58R01` counts | A stricter verdict on **a harsher fault**. It no longer shows what steps 1 s apart do |
| The two lock orders and the unique race | 850 ms instead of 1 s, and 2 s instead of 2.3 s | **Lower thresholds** for the bug, but a control must now stay below them, and each race must have one winner |
| `cut-raises-cpu-elsewhere.py` | 10% instead of 30% | No check before or after: it cannot fail on the absence of its bug |
| `TestStatementIsCanceledAmongItsChecks` | 1% of the allocations instead of half of the CPU time | Stricter on the work. It cancels before the first check, so it would miss a loop that looks only once |
| The run of a mutation's test without a mutant | New. It must fail twice | Stricter than none. A test that fails at random still passes with a warning, and mutations with their own build have no such run |
