# The drop of a lost region that never opened hung

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. The nodes of an added region died between the creation of its groups and its opening. `region drop` never returned.

**Cause.** The drop waited for the leaders of those groups to report their commit outcomes, although no transaction had used them.

**Fix.** A drop that takes the region straight from `waiting for nodes` to dropped, under the schema's lock, skips that wait.

**What remains.** The schema does not record that a dropped region was never open. If that drop is interrupted after its schema change, about 3 s before its end, the next one waits as before, until the region is recovered on empty nodes. A durable record needs a new stored state, and was not attempted.

**Cost.** One more read of the schema in a drop.

**Test.** `TestDropOfANeverOpenedRegionNeedsNoLeaderOfItsGroups`.
