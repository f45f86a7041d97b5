# A recovery test could not reach its initial state

**Found by** a model that ran the tests before a release.

**How it showed.** `TestS21RestartedReadReplicasEndWithTheSameRows` failed with `node 9 has never had further rows than node 6 with the same checkpoint`: in 4 of 60 runs, and on 0.4.0 in 3 of 60.

**Cause.** The test needs two replicas with the same checkpoint. Each takes its next one when it has stored an earlier one, so two that begin one tick apart stay so:
their indexes were 1055 and 1060, then 1229 and 1234. That is no fault of the product.

**Fix.** If the setup does not reach its state, the test starts another cluster, up to ten. The faults and checks are unchanged, and run once.

**Wrong guesses.** The bounds on flushes were suspected first. A pause of the writes did not align the replicas, because closed timestamps also advance the log.
