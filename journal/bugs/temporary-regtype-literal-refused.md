# A view could not have a `regtype` literal of a temporary table

**Found by** a model that compared this version with 0.4.0, which accepted the view. No release has the bug.

**How it showed.** `CREATE VIEW named AS SELECT 'scratch'::regtype` got `0A000` if `scratch` was temporary.

**Cause.** Once [such literals kept their objects](stored-object-literals.md), the rule against permanent objects that depend on temporary ones saw them.

**Fix.** That rule exempts them. As in PostgreSQL, the view is permanent, and is dropped with the table. If a temporary schema has such a dependent, the end of its session first runs `DISCARD TEMP` in a session like a job's.

**Rejected.** Keeping the name, as 0.4.0 did, leaves a view that fails or denotes another table in every other session.

**Differences.** The cleanup serves all sessions of a node, so it waits 10 s at most for a lock on a dependent. It then removes only the temporary tables, logs a warning, and the literal shows a number. So does one in a restored backup.

**Cost.** The removal of a temporary schema searches all stored texts once; not timed.

**Tests.** `temporary_literals.sql`, recorded from PostgreSQL 15; `TestEndOfSessionDropsWhatHasARegtypeLiteralOfItsTable`, `TestLockedViewWithARegtypeLiteralKeepsNoTemporaryTable`, `TestBackupKeepsARegtypeLiteralOfATemporaryTableAsANumber`.
