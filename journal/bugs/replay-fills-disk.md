# A recovery could fill the disk of a survivor

**Found by** a model reading [the design of the replay](../design/replay-to-one-timestamp.md). It was shown in virtual time with a simulated free space, and not on a real disk.

**How it showed.** `region recover` went on copying groups on a node with 1 MiB free. A node exits when its own store or log finds the disk full.

**Cause.** A replay copies its group into a temporary store, up to eight at a time on one node, and checked no space.

**Fix.** A replay ends once less than half of the reserve is free. Its copy is deleted, and the group is tried again while no other uses that node.
If it does not fit alone either, the command fails with the node's id, and can be repeated. The first 256 KiB are exempt, so that small groups need no space.

**Cost.** Such a node repeats some copies, one at a time. The recovery does not try another node that has the group.

**Test.** `TestRecoveryCopiesOnlyWhatFitsOnTheDisk`.
