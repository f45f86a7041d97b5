# A duplicate address made a healthy voter discard its state

Found by a model testing operation. An empty node with the `--advertise` of a running node got that node's identifier. The running node then logged
`the disk is an older copy`, and discarded all its Raft state. A copied data directory did the same.

## Cause

Admission gave out the identifier of an address without asking who listens there. The newcomer's first message made peers file the original's disk as a previous one.
They then compared the original's position at its start with its own later progress, and took that for a rollback.

## Fix

- A node that admits a new node, or a changed address, first dials that address. It must reach the process that asked, which a random run number identifies.
- A starting node, and the one that admits it, dial the identifier's registered address, and refuse if another process answers as that node.
- A process is never a rollback of itself. So a duplicate that passes both checks, for example during a partition, costs the original nothing if it has another disk.

`init` already merges nodes by their advertised address. A copy that starts while its original is down cannot be told from a move, and still takes over.

## Tests and cost

`TestDuplicateOfARunningNodeIsRefused`, `TestNewNodeGetsNoIdentifierForAnAddressThatDoesNotReachIt` and `TestS12EnvelopeOfAnotherDiskDoesNotDiscardARunningOne`.
The join request has a new field. A start takes up to 2 s longer if the node's registered address drops its packets.
