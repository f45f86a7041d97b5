# A node that lost CPU time throttled its whole region

**Found by** a model that tested overload at 5dae3ed3, after [3.2% of the peak had failed](../measurements/peak.md) on a quarter of the cores.

**Symptom.** Three nodes with a core each ran at 0.75 of their saturation rate, and a busy loop took half of the leader's core. Goodput fell to 0.70 and 0.60 in two runs.
The healthy nodes refused as much as the slow one, on 65% of a core.

**Causes.**

1. A gateway had one quota per pass, and each pass waited for its busiest peer. That limited all transactions to a quota per round trip of that peer.
2. The backlog of a stall was served newest first from 200 ms, and counted as sustained after 400 ms, although it was shrinking.
3. Placement evened out led requests, not capacity. It divided the slow leader's groups, and moved a leadership after 23 s or never.

**Fix.** [One queue for each overloaded node](../design/admission-control.md#one-queue-for-each-node), and [transfers from a starved node](../design/placement.md#capacity-instead-of-utilization).
In one run of the same case the leaderships moved within 4 s, no node refused anything in the 16 s that it samples, and the goodput was 1.00.
The driver, which drops an arrival after 100 ms without a connection, still lost half of the checkouts of the first 4 s.

**Tests.** `TestTransactionWaitsOnlyForPeersThatItNeeds`, `TestFirstRegionalRequestWaitsForItsOverloadedPeer`, `TestStallNearSaturationIsNotRefused`,
`TestStarvedLeaderHandsOverWithinFiveSeconds`, `TestGroupIsDividedOnlyForItsLeadersOwnLoad`.

**Remains.** A block waits for every overloaded leader of its region. A starved node still refuses its own clients once it cannot serve them.
