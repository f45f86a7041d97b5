# Zero loss was not certified after a witness had been cut off

**Found by** `sim region-loss`, which then stopped requiring the certificate. A model that reviewed the weakened checks asked for it back, and one of 20 runs failed again.

**Cause.** A witness without a log of the group counted as having lost it. That also held for one that was cut off while the group was created, and had never reported.
The test was older than the marker by which a witness proves that it has lost nothing since T.

**Fix.** The marker alone decides. An empty, older or damaged disk still withholds the certificate, and so does the removal of a witness after T.

The next run of that seed was destroyed just as a new group replaced a paused witness. [That doubt is real](certificate-ignores-earlier-witnesses.md), so the run accepts this one reason.

**Tests.** `TestS20RecoveryTimestampIsTheLowestOfTheBestWitnesses`, and `TestS20ZeroLossIsCertifiedOnlyIfTheDiskOfARestartedWitnessIsCurrent` for the lost disks.
