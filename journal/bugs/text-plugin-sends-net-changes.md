# `test_decoding` sent only net changes of a table in no publication

**Found by** a model, as the remainder of [operation records](../design/operation-records.md).

**How it showed.** A row that one transaction inserted and deleted was never sent, and a new key became a deletion and an insertion.

**Cause.** Writers record operations only where the schema tells them to, and a slot was not in the schema.

**Fix.** The creation of such a slot sets `Database.RecordsOperations` before it takes its start. A periodic task clears the field once no valid slot needs it, and sets it for the slots of 0.4.0.
Both read the slots in the transaction that edits the catalog, so a drop cannot clear the field under a new slot.

That change conflicts with no transaction. One that is open meanwhile commits, and is sent as net changes; PostgreSQL would wait for it and send none of it.
So the committed catalog does not say whether a transaction with schema changes has records. Its first catalog record says that, by including the database's descriptor.

**Failed attempt.** At first the field was exempt only from the row that every transaction of the database uses. A block that read `pg_database` and created the slot then failed with `40001`.

**Tests.** `TestS35TextSlotDeliversEachOperationWithoutAPublication`, `TestTextSlotFailsNoOpenTransaction` and `TestOperationRecordsEndWithTheLastTextSlot`. The tests of net changes now run under cluster version 5.

**Cost.** The first such slot of a database, and the end of the last, are each one schema change. In between, writes cost what they do with a publication. Without a slot a writer runs the same code as before,
and the global leader reads the catalog and the slots every 10 s.
