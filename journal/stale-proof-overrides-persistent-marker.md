# A stale proof in shared memory overrode the persistent marker

**Symptom.** Found by a model testing the [persistent marker](persistent-marker.md). A voter ran from a copy with a private `/dev/shm` and the same state directory, and acknowledged a commit.
With the other holder down, it then started from its older original, and the commit was lost.

**Cause.** The copy could not revoke the original's proof. The start accepted that proof before it read the persistent marker, which had the later frames.

**Fix.** A persistent marker with a later frame overrides the proof, as a marker at another path does.

**Cost.** Availability only, not measured: a suspect disk needs the answers of all three voters. A disk is now suspect after a process restart if a clone with more frames has last written
the shared file, or if it was restored from an older copy and killed within a second of its confirmation.

**Test.** `TestS12PersistentMarkerOverridesAStaleProof`.

## Two costs of the markers that stay open

The same model found both. Neither loses data, and no fix was attempted.

**A clone makes the original suspect.** A stopped clone that shares `/dev/shm` and has written more frames contradicts the original's proof. If a voter is lost and another restarts,
the group waits until the markers are deleted. The markers look the same as those of a newer copy that acknowledged commits in the original's cluster, and ignoring those loses the commits.

**A frozen state file system blocks the exit.** Commits continue and a new process can start, but the old one does not exit after SIGTERM until the file system thaws.
The inferred cause is the thread that saves the marker, in an uninterruptible write. Only a separate process for that write would avoid it.
