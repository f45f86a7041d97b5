# Catching up, joining, and detecting an older disk

**One way to catch up.** Read replicas, new voters, followers behind a truncated log, and nodes that lost Pebble all need the same
thing. Raft's own snapshots would be a second mechanism, would always come from the leader, and would move a read replica of the
global group backwards when it becomes a voter, since a snapshot lags the applied state by seconds. So every replica catches up by
subscribing. A Raft snapshot carries only its index, term and configuration, and is adopted once the replica's flushed state covers
that index. The library refuses a snapshot whose configuration omits the recipient, which is the normal case for a learner added
after the checkpoint; the Raft instance is therefore rebuilt from the new base instead.

**Initial voter or wiped voter.** Both have no state and are listed in the topology. Options considered:

| Option | Why not |
| --- | --- |
| Start the group when all listed voters are empty | Blocks while one is down, and races with a change of the list |
| Compare the disk's creation time with the group's | Undecidable within the clock bound, which is when new clusters create groups |
| The creator records each voter's random disk identity in the group (chosen) | Costs one call per voter |

**Older disk.** Raft notices a rollback only when a leader's commit index exceeds the follower's log, which is too late if the node
has voted. Each message therefore carries the sender's last durable log frame and the frame that its process found at start.
Waiting for every other voter's verdict would be airtight, but a group with one dead voter would then never survive the restart of
a second. The wait is limited to 3 s. It was 1 s at first; a test that healed a partition at 950 ms then occasionally lost the
race and lost writes. That is the remaining exposure: one voter rolled back, a second absent since the copy, the third unreachable.
[replication-review.md](../measurements/replication-review.md) narrows it.

**Bugs that the random fault test found.**

- 1 of 300 seeds: a restarted learner waited forever for verdicts from voters that had been replaced meanwhile. Verdicts are now
  requested, and a leader's verdict counts.
- About 30 of 500 seeds, once the test checked that a leading state machine applies only its own entries: a snapshot arrived after its
  recipient had been elected, and made it stop and start leading within one term. A leader now drops snapshots and shipments.

A directed test with syncs of 300 and 900 ms found that candidates timed out before votes were durable, without end. Elections now
back off exponentially.
