# A publication had the wrong tables, or changes that no subscriber could apply

**Symptom.** Found by models that tested 0.4.0. A publication of a schema omitted partitions in other schemas, and `FOR ALL TABLES` had unlogged tables.
`ON UPDATE CASCADE` and a parent's new region changed children without a replica identity, which stopped the subscriber.

**Cause.** Membership looked only at the table's own schema, and `UNLOGGED` was not stored. Each kind of statement had to call the check of the identity.

**Fix.** Membership follows the partition's ancestors, and descriptors have `IsUnlogged`. The writer checks the identity for each row that it changes, which also covers a move between partitions.
A check when the action is compiled, as for deletions, would refuse `UPDATE parents SET id = id`.

A change of a publication's operations or schemas did not conflict with open writers, which had passed the check under the old one. It now conflicts with the users of the tables that it concerns.

**Tests.** `TestDumpKeepsUnloggedTables`, `TestPublicationHasPartitionsOfItsSchemaAndNoUnloggedTable`, `TestIndirectChangeNeedsAReplicaIdentity`.
