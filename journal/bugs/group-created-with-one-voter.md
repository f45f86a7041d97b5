# A group created during an outage had one voter

Found independently by models testing storage and operation. With two of a region's three nodes down, `CREATE TABLE` made a group whose only voter was the survivor.
It acknowledged 100 rows, which were gone with that one disk.

## Cause and fix

The allocator chose only reachable nodes, and creation needed a majority of that shortened list. A new group now also lists unreachable and drained nodes, up to the
number of voters. They were already allowed to join late, under a placeholder identity.

## Where else

| Way to a smaller quorum | Now |
| --- | --- |
| The target of a move, a division or a spread, and the replacement in a recovery | The same fix. A move also skips an existing group with fewer voters than its source. |
| Two of five voters returned with empty disks, and the leader removed both identities first. That left a quorum of two. | They rejoin in turn. |
| A recovered global group committed with its source as the only voter, until the others had joined. | Its leader adds voters first. It waits only 5 s for unreachable ones, since replacing them takes a commit. |
| A leader removed a live voter within a second of the failure of two others, which still counted as live. A model testing recovery saw this. | The remaining voters must have answered since the placement changed. |

The first version of the wait covered only reachable voters, and did nothing: the fence renames the cluster, so all peers are unreachable for a moment.

## Tests

`TestNewGroupNeedsAMajorityOfAllItsVoters`, `TestMoveTargetListsUnreachableVoters`, `TestRecoveryNeedsAMajorityOfTheNewVoters`, `TestRejoiningVotersNeverShrinkTheQuorum`,
`TestRecoveredGlobalGroupLeadsOnlyWithItsQuorum` and `TestVoterIsNotRemovedJustAfterOthersHaveFailed`.

## Cost

A recovery needs two of a region's three nodes instead of one. As before, a node that was down at a group's creation votes only after the other two have admitted it.
Letting it take over the placeholder would be unsafe, because it could do so again after losing its disk (S12).
