# Open refusals and delays in cuts and failovers

Found by models testing faults and comparing the promises. Each is an error or a delay, and none is a wrong answer. This analysis comes from reading the code and the safety rules:
none of the options in the table was built, and it does not show that no fix exists. The names are scripts of `test/knownissues/testdata`.

| Bug | Why the simple fix is unsafe or insufficient | What a fix needs |
| --- | --- | --- |
| `scan-work-counts-as-unavailability` | The gateway cannot tell a replica that works on a page from a lagging or paused one. Not counting abandoned hedges would make real refusals late. [Later pages are now exempt](scan-work-counts-as-unavailability.md). | A report of progress from the replica. |
| `global-write-outlasts-timeout` | A write must lie above the read lease of every silent holder (S13). Once it is sent, `58R01` could be false. | `40003` at the timeout, or a deadline at which the leader refuses an announced write. |
| `transfer-refuses-commits` | From a distant region, a transfer and a second attempt take longer than 500 ms. A grace period [broke the timeout's promise](global-failover.md). | An old leader that passes commits to its successor; the transfer can still outlast a short timeout. |
| `repeated-small-clock-steps` | Each step needs 500 ms of confirmation (S2), and looks like a suspension, after which leases may have ended. | Another proof that the machine was not suspended. |
| `minority-stops-local-commits` | A minority cannot tell a dead majority from one that changes the schema or recovers the minority's groups (S8, S13, S20). | Schema changes, global writes and recoveries that wait for every region, which breaks the rest of promise 5. |
| `first-nextval-waits-for-wan` | Values are unique only because a global commit reserves them. | A reservation for every node and sequence in advance, which exhausts small sequences and changes the first values. |

## Late refusals in the audit

See [late-refusal-after-slow-read.md](late-refusal-after-slow-read.md).

## A paused read replica

Not reproduced. A bounded-stale read asks the replicas of its own region and then the home region. If the only local replica is paused while the home is cut off,
it never asks a third region's replica.
