# A direct commit with a remote hold caused a needless rollback

**Found by** a model testing the open leads of earlier testers.

**How it showed.** us-east committed a sale directly with a hold on stock in eu-west, whose copies of the stock lagged. eu-west was lost.
Its recovery took another table back 6 s, and so discarded five commits that a current copy had. The sale stayed half applied and was not counted.

**Cause.** A one-phase coordinator lists only the dependent group as a participant, and a dependent attempt only its coordinator. The
survivor's summary therefore named only lost groups, and the recovery took the commit for one that a rollback removes.

**Fix.** `SummarizeAttempts` adds the replica's own group. The recovery also joins the participants that different replicas report for a
commit. Before, the last reply replaced the others, and that of a dependent group omits the further participants of a parallel coordinator.

**Elsewhere.** The stored outcomes are unchanged. Their expiry and the outcome queries need only the other groups.

**Cost.** One allocation for each such summary; not measured.

**Test.** `TestS20SurvivingHalfOfADirectCommitWithAHoldCausesNoRollback` loses the region of either half. The join of participants has no test of its own.
