# A witness retained entries that every standby had made durable

**Found by** a model, which read the change that stops an idle witness's requests for checkpoints. No release had the bug.

**How it showed.** In five regions, the store of one of two standbys stalled, and a client wrote 3 MB. After `region set --tolerated-losses 1` had removed that standby,
all four witnesses still had the 3 MB. They would have kept them until the group's next write, and such entries count against the quota of the node's other logs.

**Cause.** Only a standby's reply releases entries. The witness stopped asking once its stored replies covered its last entry. That can become true without a new reply:
when a lagging standby is removed, or when a new or lagging witness gets the reply before the entries.

**Fix.** The witness asks until it has released its last entry. The same run then left no entry on any witness.

**Tests.** `TestWitnessReleasesEntriesAfterTheRemovalOfALaggingStandby` and `TestWitnessReleasesEntriesThatArriveAfterTheirCheckpoint`.
