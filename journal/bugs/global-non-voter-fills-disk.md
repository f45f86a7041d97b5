# A non-voter of the global group filled its disk while it caught up

**Symptom.** Suspected by a model testing operations. A node with 50 MiB free that had missed 50 MiB of writes to a global table had 0 bytes free 4 s after its restart.

**Cause.** The [check of the backlog](catch-up-fills-disk.md) exempted every replica without a vote, because a node drops its read replicas from a full disk. It never drops that of the global group.

**Failed attempt.** Ending that exemption changed nothing. The backlog was measured to the index of the shipment's closed timestamp, and the global group has its closed timestamps in its entries.
That also hid the backlog of a global voter that catches up from shipments.

**Fix.** Only read replicas of regional groups are exempt. A shipment carries the last index that its source knows to be committed, and a relay passes on the highest that it has received.

**Cost.** One more integer in each shipment, within the unreleased protocol version 4. Such a node is not ready until half of its reserve is free. In the case above it kept its 50 MiB, and caught up within a second of getting space.

**Test.** `TestGlobalNonVoterWaitsForDiskSpace`.
