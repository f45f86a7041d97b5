# A longer log of an abandoned disk passes the persistent marker

**Symptom.** Found by a model testing [the marker's override of a stale proof](stale-proof-overrides-persistent-marker.md). A voter that had lost its peers kept logging frames after a copy of its disk was made.
It then ran from that copy, with other shared memory and the same state directory, and acknowledged a commit. With the other holder down it returned to the original, with default flags, and the commit was lost.

**Cause.** The two directories number their frames independently after the copy. The marker held frame 279 of the copy's process, and the original had 572 frames. `findInheritedSequence` counted all frames of a proven log
as inherited from any process, so neither `comparePersistentMarker` nor the progress observer saw a missing frame.

**Fix.** The log keeps its last 64 starts, proven or not, and a start compares the persistent marker with them. A process that they omit can have written only the frames before the oldest of them.
So the marker of another copy's process exposes the log, and a lagging marker of an earlier process of the same log does not.
A first attempt used the existing ancestry, which a proof shortens to one process. The Go test failed with it once the original had been restarted after its last frames.

**Cost.** Each disk record has a second ancestry record of up to 64 starts, under 1 KB. It precedes the other, so earlier versions ignore it. Envelopes are unchanged.
A disk is now suspect if another copy has last written the shared marker, also if that copy has fewer frames and acknowledged nothing. It then needs the answers of all three voters.

**A second form.** After 64 starts of the original, its oldest remembered start followed the copy's last frame, and the marker missed the copy again. Now any process that the log does not remember makes it suspect.
Each process saves the marker at its start, so that wrongly suspects a disk only after 64 failed saves in a row.

**Test.** `TestS12PersistentMarkerExposesALongerLogOfAnotherProcess` fails without the fix. `TestCurrentDiskIgnoresThePersistentMarkerOfAnEarlierProcess` covers crashes and reboots with a lagging marker.
The tester's script lost the commit before the fix. With it, the group waits for the other holder.

**Later.** [Confirmed processes](../design/confirmed-processes.md) replaced this mechanism and its tests.
