# A plan said that an intact voter lacked moved rows

**Found by** a model, once, [without a cause](corrected-reproductions.md).

**How it showed.** 10 s after a move, two voters of the new group were lost and the third restarted. The plan said `it lacks rows that were being moved`, and with `--backup` it chose an older backup.

**Cause.** The acquisition was the group's last entry, and the restarted voter did not know that it was committed. Only the first plan was wrong: after the fence the
voter applies its whole log, and the final plan chose it. So no deleted row came back, but the operator was told so.

**Fix.** Such a part is reported as `the unapplied log on node N`, as a group without any applied entry already was.

**Test.** `TestS20OlderBackupDoesNotReplaceTheMovedRowsOfARestartedVoter`, with an older backup and later deletions.
