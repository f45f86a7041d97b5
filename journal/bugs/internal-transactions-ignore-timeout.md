# Functions and views ignored unavailable_timeout

**Found by** a model that tested the promises. In a region that had just been cut off, with a timeout of 1 s, `pg_create_logical_replication_slot` answered after 8 s and `pg_logical_slot_peek_changes` after 5 s.

**Cause.** They run transactions of their own, which take the timeout from their context. [An earlier fix](index-build-ignores-unavailable-timeout.md) set it at two call sites, and every other had the default.
A failed creation then spent 3 s on dropping its slot.

**Fix.** The session's context carries its timeout, so no caller can omit it. A creation that meets an outage leaves its temporary slot to the collection of orphans.

**Elsewhere.** That covers the views of slots, `move_range`, and the functions of jobs. The transaction of a schema change replaced the timeout together with its lock timeout.

**Remains.** Each such transaction has the whole timeout. A job outlasts an outage for a minute, and so does its statement: the session's timeout would roll back hours of work after 5 s.

**Test.** `TestUnavailableTimeoutCoversTheTransactionsOfFunctionsAndViews`.
