# A cursor saw later commits after a lock

Found by a model testing clients. After an advisory lock or `LOCK TABLE`, the unread rows of a cursor came from a later snapshot.

**Cause.** The next statement moves the transaction's snapshot, and portals were buffered only before a write.

**Fix.** They are also buffered before that move. Parse and Bind read the schema in a transaction of their own instead, so that they buffer nothing.

**Elsewhere.** A default read after a bounded-stale cursor moved the snapshot too. So did the cursor's own reads in a retry that locks
all it reads; such a cursor is now buffered at its start.

**Tests.** `TestCursorKeepsItsSnapshot`, `TestCursorOfARetryThatLocksItsReadsKeepsItsSnapshot`.

**Later.** [Read views](portal-read-views.md) have replaced the buffering.
