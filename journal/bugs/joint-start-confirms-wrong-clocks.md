# Nodes that started together confirmed a region with wrong clocks

**Found by** a model testing the core on real processes.

**How it showed.** All nine nodes started together, with the clocks of one region 90 ms ahead and E at 50 ms. All served, and 50 of 50 default reads in
another region missed an acknowledged commit. If that region started first, either the same happened, or the six correct nodes were refused.

**Cause.** An estimate of a distant clock stopped a node only if most *serving* clocks were nearer to it, and none served yet. The vote that remained
counts only proofs, and a round trip of 90 ms proves no offset below 95 ms. So each region's neighbours confirmed each other, and were never asked again.

**Fix.** After a start or a step, a clock is provisional until the peers that are estimated within E of it form a quorum of the global group. A provisional clock
serves only while no quorum is reachable, as a restarted node in a cut-off region must.

**Failed attempt.** The first fix counted the clocks that do not serve yet in the majority. It passed on nine nodes. But a starting node measures its
whole region and only the global voters elsewhere, so a larger region would have outvoted the rest of the cluster.

**What remains.** A provisional node learns of a disagreeing quorum by its next heartbeat, which is at most 1 s away for a peer that was unreachable. It could commit until then.

**Tests.** `TestS2StartNeedsTheAgreementOfAReachableQuorum`, `TestS2ClockConfirmedWithoutQuorumIsValidatedAgain`.

**Cost.** A node does not start while the one-way delays to most global voters differ by more than 2E, which looks like an offset. Two reachable regions
that disagree both refuse service. A node that restarted in a cut may stop for a heartbeat at the heal, if its first measurements were delayed.
