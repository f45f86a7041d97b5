# A node with a correct clock did not start beside excluded clocks

**Found by** a model that reviewed [the fix of joint starts](joint-start-confirms-wrong-clocks.md), which caused it.

**How it showed.** The clocks of one region were excluded, and one more global voter was down. The cluster served, but no node could restart.

**Cause.** A start needed the agreement of a quorum whenever one was reachable. The excluded voters counted as reachable, and the rest were no majority.

**Fix.** The agreement of every serving peer replaces that of a quorum, if one of those peers is no longer provisional. The new clock is then as safe as those that serve already.
A heartbeat's reply says whether its clock is provisional, once the cluster requires version 6.

**Options not taken.** Any serving peer would not do, since provisional neighbours would confirm each other. Keeping the node provisional would stop all nodes at the end of a rolling restart.

**Test.** `TestS2NodeStartsBesideVotersWithExcludedClocks`.

**Cost.** One byte in each heartbeat's reply.
