# A bound `FOR UPDATE` query saw a later insert

Suspected by a model testing the fixes of 0.4.0, and reproduced by another. The portal returned a row that its transaction had inserted between the Bind and the Execute.

**Cause.** A write first starts the bound queries, but skipped those that lock rows.

**Fix.** It starts them too. A Sync or another locking query still does not, because the start takes the locks, and would change their order.

**Cost.** Such a portal locks its rows even if it is never executed, as a cursor does.

**Test.** `TestBoundLockingPortalSeesNoLaterInsert`.
