# After a power loss, a group waited for a removed voter

**Symptom.** Found by a model checking histories. Node 4 replaced node 1, all nodes lost power, and the global group stayed down: two nodes logged `unresponsive_voters=[1]`.

**Cause.** A member with a suspect disk awaited the union of its own voters and of all that any peer had named. A node answers before it starts its replicas, while it waits
for its timestamp ceiling. It then named the voters at the base of its log, since only a started member replays membership changes. A lagging log, an older topology and an older disk
named the removed voter too: in virtual time, each of the four kept the group down.

**Fix.** An answer has the configuration at the sender's commit index, and its topology's voters, each with a version. Only the newest of each counts.

That suffices because membership changes one voter at a time. A quorum of the preceding configuration has the suspect member, at most one removed voter, and enough voters of the newest one that one of them must answer.
The exception is a change to two voters or one, so there the member's own voters count as well. A later change than the newest reported one is in the log of a voter that answers, and the member votes for no shorter log.

**The same cause could lose a commit.** An unstarted node named neither the voters that had joined nor those of its topology. In `TestS12UnstartedLogReportsItsCommittedVoters`,
a restored snapshot then did not wait for the only holder of three commits. A node with neither a log nor a topology now does not answer yet. A learner or a removed voter now reports its last committed entry instead of none.

| Rejected option | Why |
| --- | --- |
| Ignore decommissioned nodes | A dead voter that repair has replaced is never decommissioned, and an older topology lacks the state |
| No answer until the replica has started | A node whose clock is far behind its ceiling would keep all groups down |

**Tests.** `TestRebootedVotersDoNotWaitForARemovedVoter`. On real processes the cluster serves again, also with an older disk on one node.
