# Repeated test runs

Virtual time fixes when things happen, but not the order of goroutines that wake at one instant, nor the random part of an
election timeout. About 20 runs of the whole suite showed one unreliable test. Running each test alone for about 30 s, up to
751 times and with `GOMAXPROCS` from 1 to 4, showed five more. Three were defects of the product.

| Test | Failed runs | Cause | Change |
| --- | --- | --- | --- |
| `TestSustainedExcessIsRefusedQuicklyAndFairly` | 87 of 1,200 | Arrivals and a pass at one instant | `synctest.Wait` orders them |
| `TestStorageErrorEndsLeadership` | 10 of 301 | Followers committed before the leader's writer ran | The same |
| `TestS3PlannedTransferSkipsTheClockWait` | 1 of 751 | The transfer can happen between the reads of one sample | The same |
| `TestRegionalLogIsRelayedInsideARegion` | 6 of 161 | A relay reported readers up to 500 ms late; a partition and a heartbeat at one instant | A relay reports at once; `synctest.Wait` |
| `TestElectionCompletesOnSlowDisks` | 2 of 751 | A candidate abandoned each term before a slow vote arrived | A late vote selects the longest backoff |
| `TestRandomFaults` | Once | A group without a leader for good | A removed member announces its removal |

**The slow election.** Restarting the timeout after the pre-vote still failed 9 of 6,000 runs. With the late vote as the signal, none of 9,000 failed.

**The group without a leader.** Of four voters, only the leader and the removed one knew that the removal had committed. The leader
then lost its disk. The other two still needed three votes, and the removed member refuses a candidate with a shorter log, but cannot be elected itself.
The first guess, an outdated report in the disk check, was wrong: a scripted test reached the same state, and needed no reboot. The removed
member now answers a vote request with the index and term of its removal, and a pre-candidate whose log has that entry commits it without a leader.
Accepting every commit notice without a leader was too broad: a late one ended the campaign of a planned transfer in 41 of 96 runs.
