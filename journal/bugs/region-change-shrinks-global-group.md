# A region change removed a global voter before its replacement voted

**Symptom.** Found by a model checking a record of requests against the promises. While the first node of a fourth region copied the global tables, the global group had six voters, and the loss of three machines stopped every region. While two regions were added to a cluster of one, it had one voter, and the loss of that disk was permanent; one added region left two. `region drop` had the same dip for a moment.

**Cause.** Raft removes an unlisted voter only while it has more voters than the topology lists. That protects a move, which keeps the length of the list. But each region plans its own global voters: an old region removed its surplus as soon as the new node had registered, and the new region listed its voter only after the copy. A drop removed the region's voters and left the replacements to the other regions' next rounds.

**Fix.** A region removes a healthy surplus voter only while the list is longer than the plan, and until then replaces a dead or leaving one if it has a spare node. A drop lists the replacements in the same change, among the nodes that answer.

**Also checked.** Repairs and balancing replace a voter in one change. Regional groups have one planner.

**Cost.** A drop polls the nodes twice more, and waits for the promotions. Not measured.

**Tests.** `TestSurplusGlobalVoterStaysUntilTheNewRegionHasListedItsVoter`, `TestOnlyRegionKeepsItsGlobalVotersWhileRegionsAreAdded`, `TestDropOfARegionKeepsTheNumberOfGlobalVoters`.
