# Partitions kept outdated copies of `ttl` and `durability`

**Found by** models that tested 0.4.0, on real processes.

**Symptoms.** After `RESET (ttl_column, ttl)` on the parent, a partition with its own `home_region` still lost its rows. An attached partition never expired and
was not region-durable, and a detached one kept expiring.

**Cause.** Both parameters were copied with the locality, and a change reached only the partitions whose whole list equalled the parent's.

**Fix.** `Catalog.GetExpiryParameters` takes the parent's `ttl` for a partition that has `InheritsExpiry` and none of its own. `Catalog.IsRegionDurable` is true if any ancestor is, and making a parent durable
conflicts with the open transactions that wrote its partitions. An own `ttl` that equals the parent's counts as a copy from 0.4.0, and goes at the parent's next change or at `DETACH`.
A copy of `durability = 'region'` is never removed, because it cannot be told from a deliberate one, and keeping it loses nothing.

Keeping the copies and propagating each parameter separately was rejected: every further way to become a partition would have to copy them too.

**Failed attempt.** At first every partition without an own `ttl` took its parent's. A model that tested this lost the rows of a partition that it had exempted by `RESET`
under 0.4.0, at `finalize` and after a restore. Stored data cannot tell such a partition from one that was attached, so the inheritance is now recorded, and an upgrade deletes nothing new.
A second model then ended an exemption by resetting and setting the parent's `ttl`, so a field records that too (`TestExemptionOutlastsChangesOfTheAncestors`).

**Cost.** Before cluster version 6, partitions still get copies. A stale or missing copy that 0.4.0 has left stays; the upgrade guide has the query.

**Tests.** `TestPartitionsFollowTheTTLOfTheirParent`, `TestPartitionWithoutATTLStaysExemptAlsoInADump`, `TestPartitionIsAsDurableAsItsAncestors`.

A restored table had a related fault: its parameters implied the new cluster's primary region, so the next `SET` moved it there. The restore now adds `home_region`
(`TestRestoredTableKeepsItsHomeUnderAnotherPrimaryRegion`).
