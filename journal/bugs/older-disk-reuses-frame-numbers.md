# An older disk that had run alone passed its observers

**Symptom.** Found by a model [reviewing replication](../measurements/replication-review.md). A node started from an older copy of its disk while it was cut off, wrote more frames than it had lost, and
restarted. Its observers then accepted it, and it kept a Raft identity whose votes and entries it had forgotten.

**Cause.** An observer compared its memory only with the frame at which the newest process had started.

**Fix.** Until its disk has proved current, a node logs and sends the starts of all its processes since the last proof. An observer compares with the start of the
successor of the process that it remembers, or with the oldest.

**Cost.** A log record, and one byte in each envelope.

**What remains.** The list holds the last 64 starts, so a disk that restarts more often without a proof passes its observers again. It stays suspect, and so still waits for the other voters' logs
(`TestS12SnapshotWaitsForVotersThatItDoesNotKnow`). Keeping the oldest start instead was rejected from reading: an observer that remembers an omitted process would condemn a current disk.

**Test.** `TestS12OlderDiskIsDetectedAfterItHasRunAlone`.

## Two related cases have no fix

In both, voters A and B acknowledge a commit while C is down. B is then lost, and A returns with an older disk.

- A had run from a copy of its directory on another machine, and now starts from the original, whose marker is still there.
- A starts from a snapshot of its whole machine with `--disk-check majority`, or is a virtual machine that was restored with its memory.

The disks and the memory of A and C are then exactly those of a history without that commit, in which A merely restarted. There the group must resume, because it
promises to survive the loss of one voter, or because the operator has asked for that. No rule can resume in one history and refuse in the other. Only a further node that
saw the commit can tell them apart, and the observers already do that. On one machine and without a reboot, [the markers do tell them apart](markers-of-other-paths.md).

This entry first claimed the same for any restore after a reboot. That was wrong: if only the data directory is restored, the rest of the machine differs between
the two histories, and [a persistent marker](persistent-marker.md) records it.

## Checked by a second model

**The argument holds for a restored machine with `majority`, and for restored memory.** That option needs `--accept-data-loss`.

**It is wrong for the other machine.** There A has no marker, so under the defaults it votes only after C has answered. C then knows of the newer process, and the histories differ.
In virtual time, with three nodes, C was stopped at 30 points around A's start on the other machine:

| C stopped | Runs | Result |
| --- | --- | --- |
| Before its answer | 17 | A did not vote, so nothing committed |
| 620 ms after the start: after its answer, but before its next log frame | 1 | C accepted the original, and an acknowledged row was lost |
| Later | 12 | The group waited for B |

A voter now syncs a peer's new process before it answers (`TestS12VoterRemembersTheCopyOfADiskThatItHasConfirmed`). Of 14 runs from 600 to 750 ms, none then lost the row. A restarted voter joined about 40 ms later.

From reading, A can still run on the other machine without C's answer in three ways. With `majority` there, nothing can be done. A leader that has a quorum without A confirms the disk alone, and C may stop
before it hears from A. A stop record confirms it too, and the loss then needs all of A's other observers out of reach. Those two have fixes, [since built](copy-on-another-machine.md). The first idea was this: the leader, or the commit that
consumes the record, would log A's new process. "A copy of its last second" also has one, which [was rejected for its cost](persistent-marker.md).
