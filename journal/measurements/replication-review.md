# Review of replication

A model that did not write the code read `internal/replication`, `internal/storage` with its log, `internal/hlc`,
and the membership and repair code of `internal/placement` and `internal/server`. Each test below failed before its fix.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| Lost commit | Only a group's members saved a node's progress, so an older disk passed while the one informed voter was down | Up to six more witnesses | `TestS12NodeOutsideTheGroupDetectsAnOlderDisk` |
| Lost commit, with every voter reachable | The leader crashed before saving the follower's progress; the rolled-back follower then elected the third voter | A restarted voter elects no log shorter than the others report | `TestS12RestartedVoterElectsOnlyTheLongestLog` |
| Leader without committed entries | Peers remembered one previous disk, so the third restore of one copy passed | Progress is kept for 16 disks | `TestS12SameOlderDiskIsDetectedRepeatedly` |
| Group lost | Any previous disk counted as rolled back, so two nodes that had started once without their volumes discarded intact logs | The same | `TestIntactDisksReturnAfterAStartWithEmptyOnes` |
| Group unavailable for good | The commit of a removal was saved only with the next entry; after a restart the voters needed the destroyed replica | Save it at once | `TestRemovalOfAVoterSurvivesRestart`, `TestMovedSingleVoterSurvivesRestart` |
| Group unavailable for good | The removed voter was destroyed while only the leader knew of the commit | Wait until a follower knows | `TestRemovedVoterStaysUntilAFollowerKnowsOfTheRemoval` |
| Two leaders serve | After a suspension, peers can confirm the wall clock before the lease ends on the stopped monotonic clock | Wait one lease after a step forward | `TestS3ConfirmedStepForwardOutlastsEarlierLeases` (clock only: virtual time cannot stop one node's monotonic clock) |
| Group stalls | A leader with a stalled disk kept its lease | Hand over after 5 s | `TestLeaderWithAStalledDiskIsReplaced` |
| Unbounded log | A group without a quorum retained every later file of the shared log | Write its entries again | `TestLogIsTruncatedDespiteAGroupWithoutQuorum` |
| Leaked rows | A replica without Raft state was never started, so never destroyed | Start every stored group | `TestInterruptedDestructionResumesAfterRestart` |
| Start hangs | An only voter set its corrupt log aside and waited for peers | Refuse with an error | `TestOnlyCopyIsNeverDiscarded` |

By reading: a member whose log had no configuration counted zero of zero voters as everyone (`TestS12CopyFromBeforeJoiningIsChecked`
was written with the fix). The server tests damaged the middle of each log file, which is zero fill; they now damage the written part.

## How far an older disk can be detected

Voters A, B and C. C crashes, B's disk is copied, A and B commit, both crash, and B (from the copy) and C return. To B and C this
equals a power loss of all three at the time of the copy, after which A stays down. No rule between them is both safe and available.

| Option | Result |
| --- | --- |
| Always wait for every voter | Safe, but a group with a dead voter never survives a restart. Kept as `--disk-check all` |
| A start counter in the global log | Misses a copy from the same run of the process. Not built |
| Witnesses outside the group (chosen) | 5 small messages a second to each. They lag by 200 ms, and a cluster of three has none |
| Witnesses that confirm each acknowledgement | Exact, but equals more voters on the commit path. Not built |
| Recognize the copy locally, and only then wait for every voter (chosen) | Exact for file copies; blind to snapshots |

One weakness was [fixed only later](../bugs/older-disk-reuses-frame-numbers.md): a rolled-back node that writes more frames than it lost, and restarts before it meets a witness, passes
that witness's check. The comparison of log ends covers this whenever the group's voters are still those of the copy.

## What failed

The first fix for the destroyed voter only stopped the leader from telling it early. Its test then failed 3 runs of 12: the removed
voter was elected, committed its own removal, and discarded its state. Now no member acts on its own removal without confirmation.

The random fault test damaged disks only in a healthy cluster, which is why it found none of the lost commits. It now also restores
a copy amid other faults.
It passed 700 seeds with that, and 400 more once the global group also moved between three and five voters.
