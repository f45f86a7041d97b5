# An action for another key let a cascade delete a new child

Found by a model testing [the early check of new children](child-mutation-precedes-parent-key-update.md). A statement deleted parent 2, inserted a child of parent 1 and deleted parent 1.
It succeeded without the child, where PostgreSQL reports `23503`.

**Cause.** Any earlier action on the child's table postponed the check, whatever its key.

**Fix.** An action of the same foreign key counts only for its own key.

**Remaining.** By reading, an earlier action of another foreign key of the child, or one on the parent's table, still postpones the check even if it changes neither row.

**Cost.** None expected; not measured. **Test.** `late_parent_keys.sql`, which also runs on PostgreSQL 15.

[The event queue](../design/row-event-queue.md) later replaced this fix, and lists which of the remaining cases it ended.
