# Restarted voters with wrong clocks served beside the only running node

**Found by** a model that examined a lead: the clock quorum counts peers that do not serve yet.

**How it showed.** In virtual time, two of three regions with one node each restarted with clocks 85 ms ahead, where E is 50 ms and the round trip 80 ms. All three served,
and a default read on the third missed an acknowledged update.

**Cause.** A starting clock yields to a serving one only if most clocks are nearer to that, and it counted itself. So it won the tie against a single serving peer, and the other starting voter gave it
a quorum. The serving node yields only to proof, which that round trip does not give.

**Fix.** A starting clock counts itself only against a peer that is provably more than E away, and so will stop. Peers that do not serve must still count in the quorum, or no cluster could start.

**Cost.** If the only serving clock is the wrong one, by less than is provable, the others wait until it is corrected or its node restarts.

**Test.** `TestS2RestartedQuorumYieldsToTheOnlyServingClock`.
