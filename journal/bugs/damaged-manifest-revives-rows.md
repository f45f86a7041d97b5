# One flipped bit in the manifest brought back deleted rows

**Found by** seed 5549 of the simulation, as a crash, and by two models that reviewed and tested 0.4.0, as lost commits.

**How it showed.** A stopped node had a bit flipped in the second record of `store/MANIFEST-*`. It started, logged nothing and led again. After
20 updates, 20 deletions and another restart, every client read the old rows. A truncated table or a missing format marker made each start exit instead.

**Cause.** Pebble takes a damaged record for the end of its manifest. The first record lists the tables, but only the second has the last sequence number. So
numbering restarted, and later writes lost against older rows. A writable open also deletes the tables that the shortened manifest lacks, which destroys an only copy.
The other two errors have no type in Pebble, and so did not count as corruption.

**Fix.** `storage.Open` first inspects the store read-only.

- Each sync of the manifest is followed by a write of `manifest-checksum`, with the synced size and its CRC. That also exposes a truncation at a record's boundary, which no record can.
- A store of 0.4.0 has no such file until its first start. There, no table may have a sequence number beyond the manifest's. Any other prefix of a manifest is an earlier state, as after a crash.
- A missing file or marker, and a table of the wrong size, are corruption.

Release 0.4.0 ignores the new file and starts a manifest of another name, for which the file is then ignored. So a node can go back and forth.

**What failed.** A test of a power loss before each write found two false alarms, which would have discarded every copy after a power loss of all nodes. Pebble can reuse the name of a
manifest that never became current, so the checksum file is removed first. And it syncs the directory only after the marker, which could survive without its manifest.

**Tests.** `TestS12EachDamageOfTheStoreIsCorruptionOrChangesNoRow`, `TestS12DamagedManifestWithoutChecksumIsCorruptionOrAnEarlierState` and `TestPowerLossDuringAnyWriteIsNoCorruption`.
`TestS12NodeRejoinsWithDamagedDisk` had passed without any detection, and now requires it.

**Cost.** One more small sync for each flush or compaction of Pebble, and a read-only open at each start.
