# A refused load kept its disk space

**Symptom.** Found by a model. After a `COPY` of 560 MiB was refused with `53100`, its staged chunks stayed on the voters' disks for 60 s.

**Cause.** The chunks were cleared within seconds, but the deletion stayed in the memtable of the now idle store until the next routine flush. Only a deletion in a table lets Pebble drop files. Every clear had that delay.

**Fix.** A clear of more than a memtable's size starts a flush.

**Not chosen.** Pebble's `FlushDelayDeleteRange` freed the space after 10 s, but a change feed's log deletes spans all the time, and would force small flushes.

**Remaining.** Chunks in level 0 stay until its next compaction, which an idle store does not start. After a refused load of 1,150 MiB, two voters kept 283 and 131 MiB.
A manual compaction would free them, but would rewrite the whole span while any snapshot is open. An excision would also remove the span from pins.

**Test.** `TestLargeClearFreesDiskSpaceWithoutFurtherWrites`.
