# A slow node took its leadership back

**Found by** a model that tested the promises. With 400 ms of delay on a leader, the other nodes of its region stalled until 6.1 to 8.0 s after the fault, against a bound of 5 s.
A model then varied the delay in virtual time. From 500 ms the stalls recurred, and at 2 s they had not ended after 25 s.

| Cause | Fix |
| --- | --- |
| A node judged only itself. With such a delay its probes time out, so it has no measurement. It lost the election, answered heartbeats again, and as the preferred voter got a transfer, which stalled the group for 1 to 2.5 s | The leader also degrades a voter whose heartbeats return much later than another's. That covers a lack of processors too, and a delay of the leader affects all voters alike |
| Probes do not overlap, so five of 400 ms took 2.5 s to move the median of nine | The window ends once it has three round trips and they add up to 1 s |
| A slow leader stayed if both other voters were held down after earlier faults, for up to 10 minutes. That was suspected, and is now reproduced | It hands over to one whose network is much better than its own now |
| A leader that lacked processors could hand over to a node that had just done the same. Noisy machines had 45 transfers in 13 minutes | For a minute such a node gets no load from balancing, and a leadership only after three polls instead of one |

In virtual time, two runs for each of 11 delays from 30 ms to 2 s, the last slow statement now ends at most 3.5 s after the fault.
The last fix was not measured on noisy machines.

**Rejected.** A minute in which a starved node gets no leadership at all: the next starved leader would miss the bound of 5 s.

**Cost.** A transfer that placement plans waits while its target answers late. Starvation against recently starved followers is found 2 s later.

**Tests.** `TestDelayedLeaderHandsOverAndStaysAFollower`, `TestSlowLeaderHandsOverToAVoterThatIsHeldDown`, `TestOnlyPersistentStarvationReturnsALeadership`.
