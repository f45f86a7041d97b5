# `COMMIT` succeeded after a lost row lock

Found by a model testing the core. A block locked a row by an `UPDATE` that changed nothing, or by a `FOR UPDATE` repeated after `ROLLBACK TO`. Its leader was
killed, another client changed the row, and the block still committed.

**Cause.** Only the locks of a locking clause were recorded, only up to the first write, and only a commit without writes verified them.

**Fix.** Every row lock of a block is recorded, except an insert's lock on an absent key. Prepares and global commits verify them too.

**Elsewhere.** A commit with writes took a lost lock again if the row was unchanged. Two blocks could so hold one row as a mutex, write other rows, and both commit.

**Test.** `TestCommitFailsAfterALockIsLostWithItsLeader`.

**Cost.** A block with a row lock now fails with `40001` at every change of that leader and every move of that range, planned ones included. Escrow updates,
inserts and single statements do not. A block whose updates changed nothing needs a round trip to commit.
