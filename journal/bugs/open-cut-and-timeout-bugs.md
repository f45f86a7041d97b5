# Open refusals and delays in cuts and failovers

Found by models testing faults and comparing the promises. Each is an error or a delay, and none is a wrong answer. This analysis comes from reading the code and the safety rules:
none of the options in the table was built, and it does not show that no fix exists. The names are present or former scripts of `test/knownissues/testdata`.

| Bug | Why the simple fix is unsafe or insufficient | What a fix needs |
| --- | --- | --- |
| `scan-work-counts-as-unavailability` | The gateway cannot tell a replica that works on a page from a lagging or paused one. Not counting abandoned hedges would make real refusals late. [Later pages are now exempt](scan-work-counts-as-unavailability.md). | A report of progress from the replica. |
| `global-write-outlasts-timeout`, [now only for its last attempt](global-write-outlasts-timeout.md) | A write must lie above the read lease of every silent holder (S13). Once it is sent, `58R01` could be false. | `40003` at the timeout, or a deadline at which the leader refuses an announced write. |
| `transfer-refuses-commits` | From a distant region, a transfer and a second attempt take longer than 500 ms. A grace period [broke the timeout's promise](../design/global-failover.md). | An old leader that passes commits to its successor; the transfer can still outlast a short timeout. |
| `repeated-small-clock-steps` | Each step needs 500 ms of confirmation (S2), and looks like a suspension, after which leases may have ended. | Another proof that the machine was not suspended. |
| `minority-stops-local-commits` | A minority cannot tell a dead majority from one that changes the schema or recovers the minority's groups (S8, S13, S20). | Schema changes, global writes and recoveries that wait for every region, which breaks the rest of promise 5. |
| `first-nextval-waits-for-wan` | Values are unique only because a global commit reserves them. | A reservation for every node and sequence in advance, which exhausts small sequences and changes the first values. A starting node now reserves ahead for the sequences that nearby nodes have used in the last minute. |

## Attempts that failed

Both ran on a machine with a load average of 110 to 140 on 32 cores, alternating with the unchanged build. Neither was kept.

**Small clock steps.** Clocks that all stepped confirm each other only after 1 s, so a step each second can prevent any confirmation. We skipped that wait for a step of at most E, once every reachable
peer had been measured. The script then had 42 and 341 commits, with 13 and 3 times `58R01`, against 82 and 9 without the change. Its control commits about 1,800.
That is no clear gain, and the 500 ms after each step remain.

**Late overload refusals.** We lifted the cap of one refusal for each admission.

| Build, two runs | Median refusal | Slowest refusal | Confirmed writes |
| --- | --- | --- | --- |
| Unchanged | 0.45 to 0.48 s; 0.34 to 0.35 s | 1.41 s; 1.92 s | 19,279; 20,581 |
| No cap | 0.22 to 0.26 s; 0.22 to 0.27 s | 0.74 s; 1.24 s | 18,650; 16,467 |

The bound of 0.5 s was still missed, and goodput fell by 3 and 20%. An idle machine may give other figures.

## Late refusals in the audit

See [late-refusal-after-slow-read.md](late-refusal-after-slow-read.md).

## A paused read replica

Not reproduced. A bounded-stale read asks the replicas of its own region and then the home region. If the only local replica is paused while the home is cut off,
it never asks a third region's replica.
