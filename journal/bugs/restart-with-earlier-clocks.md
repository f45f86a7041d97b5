# A restart with earlier clocks hid commits

Found by a model testing faults, in two forms.

- All nodes were killed and restarted with clocks 8 s behind. Reads missed acknowledged commits, 6 of 5 units were sold, and an acknowledged write reverted.
- Two voters restarted after a corrected clock step, and committed below the group's closed timestamp. The third stopped with `invariant violated`.

## Cause

The floor of a starting clock was the store's flush timestamp, which can be a minute old. A new leader took its floor from its own clock.

## Fix

Rule S24. Each node logs a ceiling ahead of its HLC and reports it in heartbeat responses. A lease covers only timestamps under the ceilings of a majority.
A restarted node waits until its clock has passed its ceiling, and no voter takes part in an election below its floor.

Rejected without a trial:

| Option | Why not |
| --- | --- |
| The highest timestamp in the replayed log | Closed timestamps and reads are in no log, so the second form would remain. |
| Failing `Clock.Check` above the node's own ceiling | One slow disk would stop that node's gateway. |

The first version renewed the ceiling every 500 ms. The further log frames made `TestS12VoterThatLostAWriteDoesNotVote` fail in 9 of 30 runs, because the damaged last
frame was one that no peer had heard of yet. The renewal now shares the frame that a node writes each second anyway.

## Where else

- The ceiling alone still gave a stale read. A node that had stopped long before the others passed its own ceiling early, took a snapshot, waited for the others, and then read
  below their commits. Such a snapshot now moves to the present after the schema read. The global group also resumes 2 s later, since regions commit under read leases after its log has stopped.
- A restore and a recovery run on nodes that have passed their ceilings. They needed no change.
- A drained node stayed drained after such a restart, since its start seemed to precede the drain. Its start time is now at least its floor.
- The first start after an upgrade has no ceiling yet, and [infers one](upgrade-with-earlier-clocks.md).

## Tests

`TestS24RestartWithEarlierClocksServesAboveEarlierTimestamps` (one node, one region and three; kill and clean stop; 0.8 s, 8 s and a day),
`TestS24RestartedVotersWriteAboveClosedTimestamp`, `TestS24LeaderStopsAtTheCeilingOfAMajority`, `TestS24ReadThatWaitsForRestartedNodesSeesTheirCommits`,
`TestS24RecoveriesAfterRestartWithEarlierClocks`, `TestS24BackupIsRestoredWithEarlierClocks` and `TestRestartWithEarlierClocksEndsADrain`.

## Cost

The directory format and the protocol have version 4. By construction, a node serves up to 2 s after its stop, a whole cluster up to 4 s, and a group's reads
wait once most of its voters' logs have stalled for 1 to 2 s. A restart no longer ends the wait of a node whose confirmed clock was far ahead.
