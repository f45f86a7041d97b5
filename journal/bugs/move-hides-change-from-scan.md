# A range move hid a change from a filtered scan

Found by a model on real processes, with no fault. During a move, a row entered a filter, a block scanned it, and the row left the filter again. The block committed
after the hand-over, so 76 of 98 wards lost their last doctor on call.

**Cause.** A move imports only the newest value of a changed row. The target evaluated the scan's predicate on its own versions before and after that import (S30),
and neither matched. A row that was deleted before its first copy escaped in the same way.

**Fix.** A version that a move installs matches every predicate. All validations, rechecks of read-only blocks and scan locks share `findMatchingChange`.
Copying every version instead would make a move of a hot row as expensive as its writes.

**Cost.** A transaction whose filtered scan precedes a hand-over, and which commits after it, conflicts with each change of a column that it read in its span.
A statement is retried by the server, and a block gets `40001`.

**Other places.** Reads without a predicate need only the changed columns, which an import keeps. Runs and purges already counted as changes of every row.

**Test.** `TestS30MoveKeepsTheConflictsOfFilteredScans`, with an update and a deletion. All 16 of its blocks committed without the fix.

**Two further forms,** suspected by the same model, showed on 5dae3ed3 and have the same fix. A read-only block moved its snapshot past the hidden change.
And a row that was deleted between the start of the move and its first copy needed no earlier change (`TestS30MoveKeepsTheDeletionsThatPrecedeItsCopy`).
That test passed at first: with one node, a move takes no virtual time.
