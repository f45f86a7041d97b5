# The drop of a lost region that never opened hung

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. The nodes of an added region died between the creation of its groups and its opening. `region drop` never returned.

**Cause.** The drop waited for the leaders of those groups to report their commit outcomes, although no transaction had used them.

**Fix.** A drop that takes the region straight from `waiting for nodes` to dropped, under the schema's lock, skips that wait.

At first nothing recorded that, so a drop that was interrupted after its schema change hung when it was repeated. The drop is now a job, whose payload is written with that change.

**Cost.** One more read of the schema in a drop.

**Tests.** `TestDropOfANeverOpenedRegionNeedsNoLeaderOfItsGroups` and `TestInterruptedDropOfANeverOpenedRegionResumes`.
