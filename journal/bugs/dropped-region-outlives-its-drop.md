# A slot and an index kept a dropped region

**Found by** a model that tested the operator's tools, as two leads. Another reproduced them in virtual time.

**How it showed.** A slot with `replication_slot_region` stayed `reserved` after the drop of that region. A region of the same name gets another identifier, so the slot delivered nothing, without an error.
An index that lacked rows of a recovered region stayed invalid after the drop of that region.

**Cause.** Both store the identifier of a region, and the drop visited neither.

**Fix.** A slot is invalidated once its region has left the topology, which follows its last confirmation. The consumer gets `55000`. The commit that drops the region from the schema
removes it from each `RepairState`, and a restore omits those that 0.4.0 has left there.

**Cost.** That commit fails an online change of a table that has such a state.

**Tests.** `TestDropOfARegionInvalidatesItsSlots`, `TestDropOfARegionCompletesTheIndexThatLackedItsRows`.
