# Detecting a restored snapshot by default

## Problem

The default recognized a copy of the data directory by the inode and change time of one file. A file system or block snapshot keeps
both, so it was trusted once a majority and one outside witness had answered, and could lose an acknowledged commit
([replication-review.md](../measurements/replication-review.md)). Only `--disk-check all` was safe.

## What is impossible

Voters A, B and C. A and B sync a commit that has not reached C, and all three lose power. A stays dead, and B returns from a snapshot
taken a millisecond before the commit. Every surviving bit equals that of a power loss a millisecond earlier, in which B and C should
elect a leader. So a default either waits in both cases or loses the commit in one. Only a third synchronous copy, or evidence that
survives outside the snapshot, separates them.

## Options

| Option | Result |
| --- | --- |
| Witnesses outside the group suffice (the former default) | Available, but blind to the last 0.2 to 1.2 s, and to everything in a cluster of three. They still veto a disk |
| Always wait for every voter | Safe, but killing two processes of three and restarting one stops the group |
| A marker in shared memory (chosen) | Exact when only the process ended. Costs two memory stores per log frame |
| Wait only for an answer from each quorum (chosen) | Exact. Five voters, as in the global group of five regions, survive a power loss of all with one dead |
| A marker in `/tmp` or `/var/tmp` | A snapshot of the root file system would include it, so it cannot prove a disk current. [It can expose an older one](../bugs/persistent-marker.md) |
| Remove a dead voter at once, leaving two | The two then survive reboots, but the loss of either's disk loses the group, even if the third returns. Not built |
| Record at outside witnesses that a voter is excluded from quorums | Exact for a voter that died well before the reboot, but a second consensus protocol, and no help when all fail together. Not built |

What remains is the case above: three voters, one lost, another rebooted before repair has replaced the first. We chose safety.
The node logs what it waits for, and `--disk-check majority` is the operator's statement that no disk was restored.

## A second hole

A snapshot knows only the voters of its time. With one of them replaced, and the snapshot restarted until it had written as many
frames as it had lost, the former voters accepted it even under `all`. Answers now name the voters that their sender knows, and those
must answer too (`TestS12SnapshotWaitsForVotersThatItDoesNotKnow`).

## What failed

`TestRandomFaults`, with reboots added, found two ways in which a group with every node up stayed without a leader:

- A suspect voter refused every candidate for good. We attribute that to a longer log reported by a learner, or by a voter that then
  lost its unsynced end. Learners now report none, and reports are refreshed.
- 6 of 900 seeds: a voter named only by others was never asked again to accept the disk. After the fix 1,800 seeds passed.

## A clean stop

The documented rolling restart met the remaining case whenever one voter was already lost. A node that stops cleanly can leave evidence
outside its disk: it saves the end of its log in the global group. The record must be consumed before the node acknowledges anything,
even if its marker or the other voters would let it vote. Otherwise a copy made during the stop would still match later. The global group
cannot wait for a commit of its own, so its members ignore the record.

| Alternative | Outcome |
| --- | --- |
| Keep the record at the progress observers | Consuming it needs a quorum of them, which is a second consensus protocol. Not built |
| Wait for the global group after every start | Delays the recovery from a crash. A bit in the marker says whether a record can exist |

The first version also delayed the collection of the other voters' answers until the record was consumed. The simulation cut off a second
voter within that second, and the group had no leader. Answers are now collected at once.

## Comparing with the witnesses of the log

[Witnesses](witnesses.md) now sync each exported group's committed log, and every node syncs the global one. (In the table of options above, "witnesses" are
today's progress observers.) A voter that is about to vote without all its peers asks those copies for their last committed index and term, and votes for no log that ends before either. That also
applies when a marker or `--disk-check majority` calls the disk current. It cannot block a correct election, since any log that can win has every committed
entry. `TestS12WitnessExposesAnOlderDiskThatNoMarkerDoes` fails without it. The first version compared only indexes, and so accepted a log with uncommitted entries of an earlier term.

The voter does not append the fetched entries: a witness stores neither the term of each entry nor membership changes, so they would not form a Raft log. The group stays without
a leader, and `region recover` takes its longest log.

A commit is still lost, but only if all of these hold:

1. One of the two voters that synced it is unreachable, and the other has lost it to a restore.
2. No reachable node has the entry, or remembers a later frame of the restored disk.
3. The operator has passed `--disk-check majority --accept-data-loss`, or has returned the node to a machine whose marker predates its run elsewhere.

For a snapshot of a whole machine there is no fix: every reachable bit equals that of a history without the commit, as under "What is impossible". The only safe rule is
then to wait, which is the default. For a run on another machine and for a copy of the last second, more evidence could be synced beforehand.
[Two such fixes are built](../bugs/copy-on-another-machine.md), and that entry lists the rest. [A later design](confirmed-processes.md) ended those, and removed `--disk-check majority`.
