# A node with an empty disk was ready before it voted

Found by a model testing operation. It replaced a region's three disks in turn, and waited for `/health/ready` each time. Each node answered 200 as a learner that was
still copying, and no complete copy remained.

## Cause and fix

Readiness knew only of a vote that awaits a disk check, and a new disk needs none. A node now also reports `vote_withheld`, at once, in two cases:

- It was listed as a voter at its start, or has discarded an older disk, and is not yet a voter of the Raft configuration that has the group's data.
- A leader sends heartbeats to an identity that the node no longer has. This covers the outgoing voter of a move, which the topology does not list.

Failing readiness for every learner was rejected: each move would take its target out of the load balancer, although the group has lost nothing.

The first case also covers a damaged log and a lost store.

## Tests and cost

`TestRollingReplacementOfDisksOnReadinessKeepsTheRows` and `TestOutgoingVoterWithAnEmptyDiskIsNotReady`. A replaced node gets no clients from a load balancer while it is refilled.
