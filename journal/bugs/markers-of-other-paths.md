# An older disk lost a commit although a marker contradicted it

**Symptom.** Found by a model reviewing replication. With the only other holder of a commit down, a voter lost it in two ways: it ran from a copy of its directory and
then from the original, or it started from an older copy with `--disk-check majority`.

**Cause.** A node read only the marker of its own path, and `majority` ignored even that. [The argument that no fix exists](older-disk-reuses-frame-numbers.md)
overlooked that the machine's shared memory differs between the two histories.

**Fix.** A starting node revokes the proof in each other marker of its disk identity. If any marker of that identity has a later frame than the log, `majority` does not apply.
Its own marker keeps that verdict until the disk is proven, since the log soon passes the lost frames' numbers.

**Rejected.** One marker for each node instead of each path: a copied cluster would share it with the original. Discarding the Raft state of a contradicted disk:
that would destroy a whole cluster that is restored from cold copies.

**Cost.** A start maps one page for each other data directory on the machine; not measured. After a copy has run, the original needs every voter, as after a reboot.

**What remains.** The same with another machine, user or container, where the argument holds. It does not hold for a reboot: see [the persistent marker](persistent-marker.md).

**Tests.** `TestS12OriginalDirectoryIsSuspectAfterItsCopyHasRun`, `TestS12MajorityCheckRejectsADiskThatAMarkerContradicts`.

**Later.** [Confirmed processes](../design/confirmed-processes.md) replaced this mechanism and its tests.
