# Open: An upsert that reads a `WITH` update of its table gets `21000`

**Found by** a model testing the open leads of earlier testers.

**How it showed.** With the rows 1 and 2, `WITH u AS (UPDATE t ... RETURNING id) INSERT INTO t SELECT id + 1 ... FROM u ON CONFLICT (id) DO UPDATE` fails with `21000`.
PostgreSQL 15 upserts row 2 before the update reaches it, and the update then skips it. It also reports `21000` if row 2 is stored before row 1,
and documents two changes of one row in a statement as unpredictable.

**Cause.** The update has already written row 2 when `updateConflictingRow` in `internal/sql/dml/upsert.go` finds the conflict.

**Fix.** None yet. The statement changes nothing.

**Outcome.** PostgreSQL leaves two mutations of one row unspecified. `docs/sql.md` states the order here, and `dml/testdata/unspecified_order.sql` tests it.
