# Voters remember the process that they confirmed

## Problem

Three losses with an older disk were [known from reading](../bugs/copy-on-another-machine.md#what-remained). Each was then reproduced in virtual time, at the first attempt. Voters A and B commit
while C is down, B is lost, and A returns with a disk that lacks the commit.

| A's history | Why A voted |
| --- | --- |
| It ran on another machine from a copy with fewer frames than the original, and returns to the original | The first machine's marker called the original current, and C compared only frame numbers |
| The same with a copy of any length, which ran with `--disk-check majority` | C had never heard of the copy |
| It reboots from a copy of its last second, with that option | The persistent marker lagged the log |

## Decision

**No disk votes on the operator's word.** `--disk-check majority` is removed. A group that waits for a lost voter needs `region recover`. Unlike the option, that fences the old group, reads the
witnesses' logs, prints what each source is complete through, and refuses to split transactions unless told to.

**A marker counts only if no voter of a quorum has confirmed another copy.** A copy starts without a marker, so in each quorum with A some other voter confirms its process, and syncs that first.
The original needs the answers of a quorum, and names its own processes in each request. So it meets that voter, which refuses to answer until the original has given up its proof.

The argument needed three more rules. Each has a test that fails without it.

| Gap | Rule |
| --- | --- |
| Of five voters, the leader alone verified a current disk, and may not have confirmed the copy | The leader's answer only saves the wait of 3 s. A majority must answer |
| A voter joins after the copy was verified | The first process that a node sees of a disk counts as confirmed |
| A group is created after the copy was verified. The original creates the same initial member | Every start checks its start record, and an initial voter without entries is suspect until then |

The persistent marker and the markers of other paths had guarded only the option and special cases of this rule, so both are deleted. That also ends
[their two costs](../bugs/stale-proof-overrides-persistent-marker.md): a clone made the original suspect, and a stalled state directory blocked the exit.

No voter confirms a witness, whose marker decides the certificate of zero loss. There the start record alone exposes a copy: the copy reports nothing before it has stored its start,
and the original's marker counts only after it has read that record.

## Rejected, from reading

| Option | Why not |
| --- | --- |
| Wait for the start record after every restart that lacks a voter | That restart would need the global group, whose own voters would stay unprotected |
| Sync the persistent marker before each acknowledgement | Two syncs for each commit, and a snapshot of the machine still passes |
| C returns the confirmed process, and A compares | If A crashes before it reads the answer, C has overwritten the only evidence |
| A discards its Raft state when it is refuted | The copy may never have voted, and then the original is the only holder of its commits |
| A counter of the starts without a marker, instead of a list of processes | Two copies count independently, so each would have to adopt the voters' highest value first |

## Costs

- After one voter is lost and another reboots, the operator runs a recovery, which copies the rows of those groups, instead of restarting one node. On three real nodes with 200,000 rows, the two commands took 23 and 12 s and kept every row (one run, on a busy machine).
  In two tests under load it keeps every acknowledged commit. From reading, it omits a survivor's last entries if that voter, or a witness, knew of a leader none of whose entries had reached it.
- A disk becomes suspect if it has started 64 times since a voter last confirmed it, or since its last start record.
- A request for a log's end has up to 66 process numbers. A node logs one small record for each start of a peer. No commit does more work.

## What has no fix

A machine is restored with its memory, so that the marker is as old as the disk. Take the snapshot after C has stopped and before the commit. The disks and the memory of A and C then equal those of a history in which
B failed a moment earlier, and nothing committed. There A and C must elect a leader, since only B's state is lost. No rule can tell the two histories apart. Any reachable observer, witness or read replica that
saw more does, and then the group refuses (`TestS12WitnessExposesAnOlderDiskThatNoMarkerDoes`). [A second model had checked this argument](../bugs/older-disk-reuses-frame-numbers.md#checked-by-a-second-model).
`region recover` then takes the witness's log (`TestS12RecoveryTakesTheLogOfAWitnessThatIsAheadOfTheVoters`).
