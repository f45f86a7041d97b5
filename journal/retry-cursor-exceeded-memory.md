# A retry's large cursor failed with `53200`

Found by a model testing the lock and portal fixes. The third attempt of a transaction could not declare a cursor over 300 MB.

**Cause.** That attempt locks its reads, which can move the snapshot, so 0de6eef buffered its cursors.

**Fix.** If rows remain at `statement_memory_limit`, the transaction stops locking its reads, fixes its snapshot, and streams them.

**Test.** `TestCursorOfARetryMayExceedTheMemoryLimit`.

**Cost.** The later reads of that attempt can conflict as those of a first attempt do.

**Remaining.** Since 6c4c2e0 such a cursor also fails with `53200` in the statement after an advisory or table lock.
