# A generated UUID key was stored twice

Found by a model testing transactions. A block inserted a row with `gen_random_uuid()` and returned its id. Before the commit, a client in another region inserted that id. Both committed.

**Cause.** A random key is checked only in its own region, and was not locked before the prepare (S19). An explicit key is locked in every region, but found nothing there.

**Fix.** The insert locks the key in its own region (`kv.ReadOptions.ReservesKeys`), so the explicit insert waits. The commit fails if that lock was lost, because the
duplicate would be in another region, where no validation looks. A single `INSERT ... VALUES` still skips the call, and restarts with locks if its output must be flushed before the commit.

**Rejected.** Checking other regions at the commit would make the insert global. A tombstone from each explicit insert in every region would spare the lock, but adds a write in every region and fails the first inserter instead of the second.

**Elsewhere.** Hidden row identifiers and the columns of an online change are never visible before they commit. Serial keys have markers (S23).

**Tests.** `TestS19RevealedRandomKeyIsNotInsertedElsewhere`, `TestS19RandomKeyIsNotCommittedAfterItsLockWasLost`.

**Cost.** One call within the region for such an insert in a block, and a retry or `40001` after a change of leader. Keys that contain the region are unaffected.
