# A paused gateway acknowledged commits that a recovery had aborted

**Found by** a model testing the recovery of regions.

**How it showed.** A gateway in a healthy region was paused under a load of direct commits, with default timeouts. Another region was lost and
recovered. The gateway resumed 2 s after the command had ended, and acknowledged 1 to 17 commits that were in no table, in four of four runs.
If it resumed between the final plan and `Recovered`, the surviving groups could [keep such commits in part](gateway-commits-after-recovery-abort.md).

**Cause.** A local attempt is committed once every participant has logged it (S14), and the responses waited in the gateway's sockets. The recovery
used another rule: it aborted an attempt with a surviving participant unless one of them knew of the commit.

**Fix.**

1. `addPreparedCommits` commits an attempt if the source of each lost participant has its prepare, and the leader of each other participant
   answers a query with its own. This includes a coordinator whose dependent group survives, which `decideCommits` missed.
2. A gateway reports `40003`, and sends no commit, if it knows of a participant's fence when it has the last response. If the attempt is 6 s old,
   it first waits, within its deadline, until its global replica is current enough to have every fence.

**Why it holds.** It relies on no clock of the gateway. If a gateway has decided to commit, then every participant has logged the prepare. A survivor
answers under its lease, says "aborted" only when it can no longer accept the prepare, and does not abort by itself before the lost groups retire.
So if the sources have the prepare, the recovery commits, at the gateway's timestamp, however late the gateway acknowledges.

Otherwise a source lacks the prepare, the commit [would prevent a rollback](pending-direct-commit-prevents-rollback.md), or a participant is in a second region without a leader and no copy has the outcome. The commit then
lies above the printed timestamp, in the loss that the operator has accepted, and [no survivor applies it later](gateway-commits-after-recovery-abort.md).
Part 2 turns these into `40003`. It cannot help if the pause comes between the check and the write to the client, and nothing can: that is the same
as a slow network to the client. Such a commit was decided before the recovery, like any other that the copy lacks.

**Elsewhere.** Part 2 also covers commits in one region. The global leader, not the gateway, decides a global commit, and refuses a fenced participant.

**Remainder, by reading.** A surviving voter applies its whole log unless a later leader is known. If that log has a prepare that a later,
unknown leader discarded, and no survivor has heard of the abort, the recovery commits the attempt. That was already so without survivors.

**Test.** `TestS20RecoveryCommitsAnAttemptThatEveryParticipantHasPrepared`, `TestS20GatewayDoesNotAcknowledgeAnAttemptThatARecoveryMayHaveAborted`.

**Cost.** One query for each pending attempt in a recovery, and one clock reading in each commit; not measured. A commit that takes over 6 s ends in
`40003` if its gateway then has no current global replica. A rollback has more commits with survivors to replay.
