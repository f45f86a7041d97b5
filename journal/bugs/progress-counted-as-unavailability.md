# A healthy cluster counted progress as unavailability

**Found by** models that tested timeouts and ran the audit. Each case ended in `58R01` without a fault.

| Case | Cause | Fix |
| --- | --- | --- |
| A page of a scan took longer than the timeout | The gateway could not tell work from lag | It probes the replica |
| A first page was late at the nearby replicas | Their attempts left the read in the home region less than a round trip | They leave it half of the timeout, up to 500 ms. Those with an unanswered probe count only if it fails |
| 40 replies of 1 MB needed 8 s on the link | As for the scan | The deadline moves with the age of the arriving frame |
| A transfer of the global leadership, with a timeout of 500 ms | Refusals of the old leader counted, and those of its successor, which grants no lock below the old closed timestamp | They count like round trips while the log is closed ahead |
| The same | Commits got an unknown outcome, and with it an abort record: those that the old leader had not yet passed to its log, those in flight when the log named the successor, and those that arrived after its exit | It refuses the first. Gateways wait a round trip for the second. A drain lasts four more round trips |
| A forwarded write had waited for a lock when its group changed its leader (seed 6 of the audit of 0.4.0) | The successor refuses the receipt (S28), and the gateway counted the whole refused run | Only its waits for unavailable groups count |
| A forwarded write made many round trips, and was declined | Those of each run counted for up to half of the timeout | As above |

[The design](../design/statement-deadline.md#evidence-of-progress) has the rule. Seed 6 of the audit repeated its refusal, 1.3 s after a transfer.

**Wrong guesses.** Excusing only `NotLeader` left 2 to 7 refusals in each run of the script for the transfer, and the longer drain still left one. A trace showed each remaining cause.
A refused receipt first reported only its lock wait. The audit failed again, since a move of a parent row spends its time on round trips.
A full reply queue was first answered with `Throttled`, which the age of the frames made unnecessary.

With 18 scans and nine nodes on 3 cores, 2 of 78 scans failed before, 1 of 220 with probes alone, and none of 505 with both changes.

**Cost.** A probe for each page that takes another node over 10 ms. A global leader drains up to 1.2 s longer. If a failure follows a transfer at once, a refusal can be late by
the part of the transfer that exceeds half of the timeout.

**Remains.** Before `upgrade finalize` no probe is sent. A node that gets no processor for the whole timeout is unavailable.
Large replies still get `58R01` under the simulator's 0.1% packet loss with a timeout of 500 ms, since a retransmission is no evidence. Of 30 clients that read 1 MB from another region, on an overloaded machine,
59 of 966 reads failed, mostly the first on a new gateway. Without [the reset of the evidence](progress-outlives-its-attempt.md) 8 of 842 did, and without loss none of 4,768. They fail in groups, in 3 and 1 of 5 runs.

**Tests.** `TestScanOutlastsTheTimeoutOnlyWhileItsReplicaRunsIt`, `TestLateNearbyReplicaLeavesTimeForTheHome`, `TestRepliesThatWaitForTheLinkCauseNoRefusal`,
`TestTransferOfTheGlobalLeadershipCausesNoRefusal`, `TestCrossRegionCommitsSurviveATransferOfTheGlobalLeadership`, `TestLockWaitOfAForwardedWriteSurvivesARegionalTransfer`, `TestRoundTripsOfAForwardedWriteDoNotAddUpOverItsRuns`.
