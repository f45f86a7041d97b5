# A retry's large cursor failed with `53200`

Found by a model testing the lock and portal fixes. The third attempt of a transaction could not declare a cursor over 300 MB.

**Cause.** That attempt locks its reads, which can move the snapshot, so 0de6eef buffered its cursors.

**Fix.** If rows remain at `statement_memory_limit`, the transaction stops locking its reads, fixes its snapshot, and streams them.

**Test.** `TestCursorOfARetryMayExceedTheMemoryLimit`.

**Cost.** The later reads of that attempt can conflict as those of a first attempt do.

**Later.** [Read views](portal-read-views.md) have replaced the buffering after a lock, which failed in the same way.
