# One busy group stopped the others of its node

**Symptom.** Suspected by a model from reading, and shown only in virtual time: while one group's state machine was blocked for 2 s, no other group of its leader's node committed, nor any whose followers shared its followers' nodes.

**Cause.** Four goroutines serve all groups of a node in turn, and each waited for a group's mutex: the proposer, a connection's reader that applies entries, the ticker that releases locks, and the flusher.

**Fix.** The first three ask `IsBusy`, which spins as long as a lock would before it parks. A busy group gets a goroutine for that one call.
A pass of the flusher that has lasted 500 ms is overtaken by the next, which skips the group that is being flushed. At most three run at once.

An overtaken pass has an old list of pins, and would have dropped those that its successor had added. So it skips each replica that a later pass has reached.
The flushes between the batches of a rewrite already had that race, from reading.

**Remaining.** A hold that begins between the check and the call still blocks its caller. A global commit is handed to its participants before the next is applied, so a busy participant delays the global log on its node.
A node's reports of pins and lock waits visit every group.

**Cost.** A deferred proposal has a log write of its own.

**Tests.** `TestBusyMachineDelaysOnlyItsOwnGroup`, `TestBusyReplicaDelaysNoTickOrFlushOfAnother`.
