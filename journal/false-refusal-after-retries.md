# Retries were refused with `58R01` in a healthy cluster

**Symptom.** Found by a model running the audit, in seed 5. Two serial inserts on one node got `58R01` for another region at the same instant,
11 s after the last fault and 4 s after a `setval`.

**Cause.** After a `setval`, an insert starts a run in a separate transaction, which scans the highest keys of every region and is retried after each
conflict. Each attempt has a new snapshot, for which the local read replicas wait half a round trip. They report that as lag, which counted in
full against `unavailable_timeout`. Round trips count for at most half of the timeout, and with a round trip of 240 ms these waits used the other half of 2 s in eight attempts.
Inserts that wait for the same sequence block make their attempts together, so they also fail together.

A model traced these waits in virtual time, under a workload like the audit's. On real processes, with a timeout of 2 s and 12 s of explicit keys, one of two
serial inserts got the audit's error before the fix, and both succeeded with it. That the audit's two statements took this path is inferred.

**Fix.** A nearby replica's first attempt counts as a round trip, up to its expected wait and the 20 ms that precede a hedge. Any further lag counts in full.

**Elsewhere.** The fix is in the router, so it covers every retried statement that reads replicas. The shared reservation of a sequence block is not
the cause: it needs only the global group.

**Cost.** A statement whose round trips have used half of its timeout is refused later by that wait, about 0.15 s for each snapshot.

**Remainder.** A wait for the outcome of another transaction's commit still counts in full. The start of a run takes no locks, so explicit keys that
are inserted without a pause can delay it: by 101 s for 100 of them in virtual time. The false refusal used to end that wait.

**Test.** `TestRetriesOfReplicaReadsDoNotUseUpUnavailableTimeout`.
