# `COMMIT` succeeded after a rewrite had ended its row lock

Found by a model checking a record of clients' requests. A block locked a row `FOR UPDATE`, and a type change rewrote the table. A second block then locked and
updated the row, and both committed.

**Cause.** A rewrite gives the rows new keys. A commit without writes verified only its locks, which were intact on the old keys.

**Fix.** If the schema has changed, such a commit also checks that each locked table still has its storage, and otherwise fails with `40001`. Other schema changes do not
fail it. Waiting for the locks instead would let one idle block stop an online schema change.

**Elsewhere.** The same check covers locality changes, `TRUNCATE` and `DROP TABLE`. A commit with writes already validated the definitions that it had used.

**Cost.** The commit reads the schema version, so it fails in a cut-off region.

**Test.** `TestCommitFailsAfterALockedTableIsRewritten`.
