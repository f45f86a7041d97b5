# A drain passed its check and cost a quorum

A model testing operation drained a voter whose replica was being moved, while another voter was down. The drain passed, and stopping the node took the region down.
A model testing progress reproduced a known defect: two drains at the same moment both passed.

## Cause and fix

The check used the voters of the topology, which drops the outgoing one before the copy starts. It now needs a quorum of the Raft configuration too, as the most advanced member reports it.

The check also ran before, and apart from, the commit that marks the node. Every drain and decommission now rewrites one common record, and a drain that conflicts repeats its check.
That replaced the decommission's own rewriting of the nodes that it had counted.

A decommission already waited for the Raft configuration before the node exits.

## Tests

`TestDrainCountsOutgoingVoters` and `TestOnlyOneOfTwoConcurrentDrainsPasses`.
