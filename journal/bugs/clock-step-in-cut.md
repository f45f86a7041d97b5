# A clock step during a cut disabled the region

**Symptom.** Found by a model testing faults. The clocks of a cut-off region were an hour ahead for 4 s. After the heal it served nothing for an hour.

**Cause.** Without a trusted peer, the three stepped clocks confirmed each other. The wrong time entered their HLCs, and became their floor at the step back.

**Fix.** Without a trusted peer, a step forward by more than E needs measurements of a majority of the global voters. A minority cannot commit anyway.
A step back needs no such rule, since it raises no HLC.

**Cost.** Such a minority serves no bounded-stale reads until the cut heals or its clocks are corrected.

**What remains.** Nodes that restart in a cut with equally wrong clocks still confirm each other, because the survivors of a lost global quorum rely on that.

**Test.** `TestS2PartitionedRegionConfirmsNoStepForward`.
