# A `COMMIT` without data did not check its leases

Found by a model reading the code. `BEGIN; LOCK TABLE t; COMMIT` succeeded although the lease of the lock had ended. It showed only in a test that stops the task that watches
the leases. On a real node that task races with the `COMMIT` after a pause of the process.

**Cause.** The check was part of the commit of the storage transaction, and a block that has only locked a table has none.

**Fix.** Every commit checks the leases.

**Elsewhere.** A block with only an advisory lock has a storage transaction, and was checked. A related lead was that a rewrite, `TRUNCATE` or `DROP TABLE` ends row locks unnoticed.
[That had been fixed](rewrite-dropped-row-lock.md), and `TestLaterStatementsDoNotHideTheRewriteOfALockedTable` found no remainder.

**Cost.** None for a session without such locks.

**Test.** `TestCommitWithoutDataChecksItsLeases`.
