# Open: an action reaches a new child whose check PostgreSQL fails first

Found by a model testing [the early check of new children](child-mutation-precedes-parent-key-update.md). In each case the statement succeeds and cascades to the child,
where PostgreSQL reports `23503`. No row is left without a parent. No fix has been attempted.

- `large-insert-skips-early-check.py`: beyond 8,192 children, `dropSatisfied` has discarded the check before the parent is removed. Keeping all checks would make such a statement's memory unbounded.
- `self-reference-follows-rekeyed-parent.py`: one mutation writes the child and then changes the parent's key. `verifyEarlierCheck` compares the ranks of mutations, not the order of rows.
- `partly-read-insert-skips-check.py`: the child is among the rows that are read of [a partly read insert](partly-read-insert-fails-check.md).
