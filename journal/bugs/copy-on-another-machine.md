# The original of a moved disk lost the commits of its copy

**Found by** a model [checking an argument](older-disk-reuses-frame-numbers.md#checked-by-a-second-model), from reading. Both paths were then repeated in virtual time.

**How it showed.** Voter A runs from a copy on another machine, and commits with B. Both stop. A returns on its first machine, whose marker calls the original disk
current, and elects a leader with C. That is safe only if something that the original must ask knows of the copy.

| What confirmed the copy without C | Fix | Test |
| --- | --- | --- |
| The leader B, which had a quorum with C | For a suspect disk, a leader's answer suffices only if each quorum with A has a voter that has answered, and so has synced A's process | `TestS12LeaderAloneDoesNotConfirmASuspectDisk` |
| A's stop record | The commit that consumes a record stores the new process. The original already waited for its own such commit. If that returns a process that its log lacks, its marker proves nothing | `TestS12StartOnAnotherMachineRevokesTheProofOfAMarker` |

The leader could instead relay A's process to C. That would let a rebooted voter join while only its link to C is cut, but needs two more messages. It would gain little: a
member asks the leader only until its first answer, which usually precedes a new round of heartbeats. The test has to discard those answers to reach the path at all.

The original's own start must not overwrite the copy's process. A crash between that commit and its reply would erase the only evidence.

## What remained

These were found by reading, and later [reproduced and fixed](../design/confirmed-processes.md).

- The copy is older than the original, the original did not stop cleanly, and C stops before it has saved a frame of the copy beyond the original's end. C compares frame numbers, so it accepts
  the original. A fix exists for regional groups: consult the start record after every restart that lacks a voter. Such a restart would then need the global group.
- The copy runs with `--disk-check majority --accept-data-loss`, and the original did not stop cleanly. The same fix applies.
- [A copy of the last second](persistent-marker.md), with the same options.
