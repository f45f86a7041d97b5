# Undetected clock faults give stale reads

Open. Listed by a model that read the journal. Both faults break the assumptions of docs/guarantees.md.
A node now refuses service if its time daemon reports the drift. [The rest has no fix](../design/clock-error-bound.md#why-the-rest-has-no-fix).

| Fault | Expected failure in `test/knownissues` | Why the node cannot notice |
| --- | --- | --- |
| A whole region drifts 85 ms behind, with a bound of 50 ms and a round trip of 80 ms | `TestDriftOfARegionStillGivesAStaleRead` | Its messages are the same as with an offset of 45 ms and an asymmetric path. Stopping would refuse correct clocks on such paths. |
| A suspension stops the wall and the monotonic clock | `TestSuspensionOfBothClocksStillGivesAStaleRead` | Before its next message, the node's state is the same as without the suspension. Only a round trip for each read would show it, and reads are local. |

The tests run in virtual time, since nothing moves the monotonic clock of a running process. The second does not stop the node's timers.
One attempt on real processes, with steps to 110 ms behind a one-way delay of 160 ms, gave 20 fresh reads of 20.
