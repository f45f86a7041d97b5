# A restore kept dropped initial objects

**Symptom.** Found by a model testing backups. If the source had dropped `public`, `postgres` or `defaultdb`, the restored cluster had them again, and
one could hide a successor of the same name with all its tables.

**Cause.** After `ReserveOIDs`, and for the first change of a cluster, `Editor.Save` replaced its list of changed descriptors by all remaining ones,
so it never deleted the rows of the removed ones.

**Fix.** It writes the union. The only other user of that mode, `SkipLostIdentifiers`, removes nothing.

**Test.** `TestRestoreRemovesTheInitialObjectsThatTheBackupLacks`.
