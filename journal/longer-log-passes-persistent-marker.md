# A longer log of an abandoned disk passes the persistent marker

**Symptom.** Found by a model testing [the marker's override of a stale proof](stale-proof-overrides-persistent-marker.md). A voter that had lost its peers kept logging frames after a copy of its disk was made.
It then ran from that copy, with other shared memory and the same state directory, and acknowledged a commit. With the other holder down it returned to the original, with default flags, and the commit was lost.

**Cause.** The two directories number their frames independently after the copy. The marker held frame 279 of the copy's process, and the original had 572 frames. `findInheritedSequence` counts all frames of a proven log
as inherited from any process, so neither `comparePersistentMarker` nor the progress observer saw a missing frame.

**Fix.** None yet. The marker names a process that the original's log does not know, which tells the two histories apart.

**Test.** `test/knownissues/testdata/storage/longer-log-passes-persistent-marker.py`, an expected failure.
