# An unread slot showed `reserved` after a recovery had taken its changes

**Found by** a model that tested 0.4.0, as a lead.

**How it showed.** After `region recover`, `pg_replication_slots.wal_status` stayed `reserved`, and no alert was raised, until a consumer read the slot.

**Cause.** Only a stream noticed a recovered group.

**Fix.** The periodic check of the quotas applies the stream's rule to each feed's confirmed timestamp, on the global voters.

**Test.** `TestRecoveryInvalidatesAnUnreadSlotOfItsRegion`.

**Cost.** One pass over the groups for each feed and second, on those nodes. Not measured.
