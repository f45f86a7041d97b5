# An older disk lost a commit after a reboot, or after the newer directory was deleted

**Symptom.** Found by models reviewing [the markers](markers-of-other-paths.md) and the argument that no further fix exists. With the only other holder of a commit down,
a voter that started from an older copy with `--disk-check majority` lost the commit if the machine had rebooted. It also did if the newer directory had been
deleted and any other node of the machine had started since. Both repeat on real processes.

**Cause.** The only evidence of the newer run was in shared memory. A reboot clears that, and a starting node deletes the markers of deleted directories.
We had rejected a marker on a disk because a snapshot may include it. That rules it out as a proof, but not as evidence against a log.

**Fix.** Once a second, and at its start, a node syncs its last durable frame number to a file in the user's state directory. If that number lies beyond the log at a start,
`majority` does not apply. The file is named after the disk identity, so it depends on no path. It keeps the verdict until the other voters have confirmed the disk.
Only synced frames are saved, so a lagging, restored or missing file never condemns a current log. The systemd unit has a second state directory for it.

**Rejected, from reading.**

| Option | Why not |
| --- | --- |
| Sync the file before each acknowledgement | Exact, but each commit would take two syncs, and would stop with the root file system |
| Map the file, as the marker in shared memory is | A store could block, or raise `SIGBUS` on a full disk, under the mutex of all groups |
| Keep the shared markers of deleted directories | Each start maps all of them, and a reboot still clears them |

**Cost.** One sync of 12 bytes a second, which no commit waits for; not measured. Each disk identity leaves one small file. A cluster and its copy that run
on one machine share the file, so `majority` may refuse the one that has fewer frames, or accept an older disk of the other.

**What remains.** A snapshot of the whole machine, or another machine, user or container with its own state directory: [no fix is possible](older-disk-reuses-frame-numbers.md#two-related-cases-have-no-fix).
A copy from after the last save, normally the node's last second, passes after a reboot too; the first rejected option would close that. All of these need `majority`,
which the operator may use only if no disk was restored, except the return from another machine.

**Test.** `TestS12MajorityCheckRejectsAnOlderDiskAfterAReboot`, `TestMarkerFilesKeepTheLastSequenceOfEachDisk`.

## A log's own marker overrode a contradicting one

The same review found that a log that reached its own marker counted as current although another marker of the disk had later frames. A starting copy revokes that proof,
but a process that still runs from the original writes it again with its next frame. Now the contradiction wins. Once the other voters have confirmed the disk,
the contradicting markers are cleared: otherwise a cluster that was restored at other paths would stay suspect at each restart, until its logs had passed the old ones.

Shown only in a unit test, which writes the proof back: `TestS12MarkerOfANewerCopyOverridesTheProofOfTheOriginal`. `TestProvenDiskIgnoresTheMarkerOfAnAbandonedCopy` covers the clearing.

**Later.** [Confirmed processes](../design/confirmed-processes.md) replaced this mechanism and its tests.
