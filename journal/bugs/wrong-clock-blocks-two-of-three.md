# One wrong clock kept the other two nodes from restarting

**Found by** a model that tested [the start beside excluded clocks](excluded-clocks-block-start.md) on real processes.

**How it showed.** One of three nodes was excluded with a clock 2 s ahead. A node with a correct clock then restarted, and refused all clients. After a restart of both correct nodes, no node served.

**Cause.** With at most one serving peer, a start needed the agreement of most of its peers, also of the excluded ones. One of two is no majority, although that peer and the node are a quorum.

**Fix.** A quorum's agreement suffices if every other peer is untrusted, and provably more than E from each agreeing clock. Any two quorums share a member, so no such peer can get a quorum of its own.

**Options not taken.** Any quorum would not do. With clocks at 0, 45 and 90 ms and an E of 50 ms, the outer two would each form one with the middle clock, and both serve.

**What remains.** The start still waits if the third clock's error is not provable: with round trips of 80 ms, up to 130 ms.

**Tests.** `TestS2TwoOfThreeNodesStartBesideAnExcludedClock`, `TestS2QuorumOfTwoStartsUnlessTheThirdClockMayServe`.
