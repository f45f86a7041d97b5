# The hedge abandoned a replica that was working

**Symptom.** Found by a model testing faults. Under load, 6 to 8% of bounded-stale scans of a cut-off region failed with `58R01`. With `unavailable_timeout = '500ms'`,
so did most large scans of another region on a healthy cluster.

**Cause.** A request to a nearby replica is abandoned after 20 ms, which a large page can take. A bounded-stale read asks each replica once, and then needs the home
region. A default read asks again, and counted the abandoned attempts as unavailability.

**Fix.** A bounded-stale read keeps waiting if no quorum of the home region is reachable. Abandoned attempts no longer count once a nearby replica has served the request without lag.

**Cost.** During a cut, a dead replica delays a bounded-stale read until the transport detects that, instead of for 20 ms.

**What remains.** The attempts still count if the request falls back to the home region, or if the replica also reports lag. At a load average of 80 on 32 cores, 26 of 173
scans with the short timeout still failed.

**Tests.** `TestStaleReadOfPartitionedRegionWaitsForSlowReplica`, `TestWorkOfReplicaDoesNotCountAsUnavailability`.
