# A recovery committed a transaction that had failed with `40001`

**Found by** a model that built the interleaving which [an earlier entry](paused-gateway-acknowledges-aborted-commits.md) had left as a remainder.

**How it showed.** In virtual time, a leader was cut off and appended a commit alone. The other two voters elected a leader, which answered that the transaction had
aborted, and were destroyed before another node heard of them. `region recover` then stored the row. An exported table needed no `--accept-partial-transactions` for that.
`region recover global` did the same with a write of a global table.

**Cause.** A surviving voter applied its whole log, since the lost leader may have acknowledged any entry. That reason does not hold if the survivor is that leader.

**Fix.** If the last known leader has survived, and the lost voters form a quorum, no voter applies an entry that it does not know to be committed. An unknown successor may have kept
and acknowledged the rest. Those commits lie above the printed timestamp, like all others of that successor. If the lost voters form no quorum, no successor can be unknown, and the whole log counts.

A first fix kept the leader's term and commit index in memory. So it failed after a restart, and if a follower with the same entry had survived too. The leader now logs both, within two ticks of a commit.

That exposed a second bug, in `TestS20SourceRemembersAReleaseAcrossARestart`. Of equal replicas a recovery prefers the one that advanced first, but a snapshot did not count as an advance.
So a replacement node's copy of the survivor could replace the survivor as the source. It now counts.

**What has no fix.** A follower whose leader is lost too applies its whole log. Take an entry e that it has synced, and of whose fate it has heard nothing:

1. A quorum has e, the leader acknowledges it, and all other voters are destroyed.
2. The follower is cut off. A quorum without e elects a successor, which reports e as aborted, and all other voters are destroyed.

The survivor has received the same messages in both, so any rule loses an acknowledged commit in one or commits a refused one in the other. No record on its disk helps. Only the answers could change:

| Option | Why it was not taken |
| --- | --- |
| Acknowledge once every voter that may have e knows it to be committed | One stopped voter would stop all commits |
| Report an abort once every voter that may have e has dropped it | Every failover would end its commits in `40003`, since the failed leader is such a voter |
| Report an abort once a witness knows the successor's term | It helps only exported regional groups, where the witnesses learn that within a one-way delay anyway. It adds a WAN round trip to a failover |
| Always omit e | History 1 is every loss of a majority under load. History 2 needs a cut, an election that no survivor hears of, and then that loss |

**Tests.** `TestS20RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted`, `TestS21RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted`,
`TestS21RecoveryOmitsTheEntriesThatOnlyASurvivingLeaderAndItsFollowerHave`, `TestS20RecoveryKeepsTheLastCommitOfARestartedLeader`. The expected failure is `TestRecoveryFromAFollowerStillGivesARefusedCommit`.

**Cost.** A new log record, under cluster version 6. A leader syncs once more after a commit that no other entry follows within a tick of 50 ms. If it crashes and the other voters of a quorum are destroyed,
the recovery omits the commits of its last 100 ms, which lie above the printed timestamp. A leader that postpones its sync lacked those of 50 ms before.
