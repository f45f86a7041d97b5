# A stale proof in shared memory overrode the persistent marker

**Symptom.** Found by a model testing the [persistent marker](persistent-marker.md). A voter ran from a copy with a private `/dev/shm` and the same state directory, and acknowledged a commit.
With the other holder down, it then started from its older original, and the commit was lost.

**Cause.** The copy could not revoke the original's proof. The start accepted that proof before it read the persistent marker, which had the later frames.

**Fix.** A persistent marker with a later frame overrides the proof, as a marker at another path does.

**Cost.** Availability only, not measured: a suspect disk needs the answers of all three voters. A disk is now suspect after a process restart if a clone with more frames has last written
the shared file, or if it was restored from an older copy and killed within a second of its confirmation.

**Test.** `TestS12PersistentMarkerOverridesAStaleProof`.

## Two costs of the markers that stay open

The same model found both. Neither loses data. The options below were rejected from reading, and none was built.

**A clone makes the original suspect.** A stopped clone that shares `/dev/shm` and has written more frames contradicts the original's proof. If a voter is lost and another restarts,
the group waits until the markers are deleted. The markers look the same as those of a newer copy that acknowledged commits in the original's cluster, and ignoring those loses the commits.

| Option | Why not |
| --- | --- |
| Trust a proof that was renewed after the copy's last frame | An original that is cut off renews it too, while the copy serves its cluster |
| Draw a new disk identity when a copy starts | The markers would no longer describe the earlier copies of that disk, so they would pass `majority` |
| Let the running original have all voters confirm it again, and then clear the clone's marker | It would work, but needs a change of the protocol: a `diskCheckResult` names only the process, so one that was sent before the copy ran would count |

**A frozen state file system blocks the exit.** Commits continue, but the process does not exit after SIGTERM until the file system thaws. Its main thread has exited, and it has released its ports and its data directory.
The inferred cause is the thread that saves the marker, in an uninterruptible write. Only a separate process for that write would avoid it. That would restore no service:
on real processes, a new node with that state directory did not serve during the stall either, and it must read the marker first. A systemd unit or a container would also wait for the separate process.

**Later.** [Confirmed processes](../design/confirmed-processes.md) replaced this mechanism and its tests.
