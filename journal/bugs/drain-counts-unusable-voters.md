# A drain counted voters that could not form a quorum

**Symptom.** Found by a model testing the operator's tools. `node drain` passed, and the stop then took a group down, in two cases:

- Another voter had no disk space for the entries that it had missed. No problem named the group. That voter also deleted its old rows, on the leader's word that the drained node completed a quorum. This was new with the check of a backlog's size; before it, that node exited.
- The other two voters talked only through the drained node, because a certificate had expired.

**Cause.** The check asked only whether each other voter answers. A voter that drops appends answers heartbeats, and a relayed one answers the check.

**Fix.** A voter that needs a snapshot, or has refused committed entries for lack of space, reports `group_under_replicated` itself, and does not count. Neither does one with an expired certificate, which cannot open new connections. The remaining voters need a majority that one of them reaches directly or through another relay, also if the drained node is no voter. A leader confirms the deletion of an old copy only with eligible voters, which excludes draining ones.

**Rejected.** Letting the leader report every voter that is over one batch behind. By reading, a bulk load would then raise alarms and refuse drains.

**Limits.** Only links that a node uses or watches are known to be down. A voter can still fail just after a drain or a confirmation.

**Cost.** A drain is refused while another voter that it needs receives a snapshot, although that one can acknowledge some writes.

**Tests.** `TestDrainDoesNotCountAVoterWithoutSpaceForItsBacklog`, `TestS20DrainingVoterDoesNotJustifyTheDeletionOfAnOldCopy`, `TestDrainRefusesTheOnlyRelayOfTwoVoters`, `TestDrainCountsARelayThatIsNoVoter`.
