# Retries were refused with `58R01` in a healthy cluster

**Symptom.** Found by a model running the audit, in seed 5. Two serial inserts on one node got `58R01` for another region at the same instant,
11 s after the last fault and 4 s after a `setval`.

**Cause.** After a `setval`, an insert starts a run in a separate transaction, which scans the highest keys of every region and is retried after each
conflict. Each attempt has a new snapshot, for which the local read replicas wait half a round trip. They report that as lag, which counted in
full against `unavailable_timeout`. Round trips count for at most half of the timeout, and with a round trip of 240 ms these waits used the other half of 2 s in eight attempts.
Inserts that wait for the same sequence block make their attempts together, so they also fail together.

A model traced these waits in virtual time, under a workload like the audit's. On real processes, with a timeout of 2 s and 12 s of explicit keys, one of two
serial inserts got the audit's error, and both succeeded with the attempt below. That the audit's two statements took this path is inferred.

**Failed attempt.** 9bad9e1e counted a nearby replica's normal wait as a round trip. The start of a run takes no locks, so the insert then waited for as long as
one client inserted explicit keys. A model testing it also saw refusals 3.0 s after a cut with a timeout of 2 s, against at most 2.56 s before. A wait without an end and a weaker bound are worse than
an error that the client can retry, so it was undone. [The fix](explicit-keys-starve-serial-insert.md) bounds the start of a run to two scans.

**Test.** `TestExplicitKeysDoNotStarveTheFirstDraw`.
