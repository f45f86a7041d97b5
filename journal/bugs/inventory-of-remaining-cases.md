# The remaining cases of lost data and wrong answers in SQL

A model searched the 93 bug entries that contain "remain", and the paragraphs on costs and differences of the others, for cases in SQL, `COPY`, sequences, schema changes, locks and sessions.
It ran those marked * on both regionsql and PostgreSQL 15. Storage and the recovery of regions are not covered.

## Fixed

| Case | Fix and test |
| --- | --- |
| A node that joined during an upgrade stored [other OIDs](late-node-renumbers-cluster.md) in `regclass` and `regproc` columns | Its admission waits |
| [`COPY` output did not load back](copy-output-did-not-load-back.md) | Escaping. `TestCopyOutputLoadsBackUnchanged` found nothing more in 26 types and their arrays |
| * A cursor or a portal with a row limit ran `set_config` for unfetched rows | [It runs at the fetch](cursor-keeps-earlier-settings.md) |
| * Dumps omitted `text_pattern_ops` and `CREATE EXTENSION` | [Both are stored](catalog-misreported-extensions-and-classes.md) |
| * The array types of two enums with long names [had one name](enum-array-name-collides.md) | Truncation precedes the search for a free name; `enum_array_names.sql` |
| Referential actions that reached a new child, or skipped a check | [The event queue](../design/row-event-queue.md) |
| A lock was granted twice after a clock step and a restart | [Its entry](clock-step-grants-lock-twice.md) |

## No bug

| Lead | Finding |
| --- | --- |
| * `pg_dump --inserts` loses the sign of a float's `-0` | `pg_dump` prints `-0` unquoted, which is the integer 0. It does the same for PostgreSQL. `COPY`, the default, keeps the sign |
| * A cascade into a column that rounds the new key back to the old one gets `23503` | PostgreSQL commits it, and leaves an orphan. The error is right; `rounding_cascade.sql` |
| A rewrite, `TRUNCATE` or `DROP` ends row locks unnoticed | [Fixed earlier](rewrite-dropped-row-lock.md); its tests pass |
| The `COMMIT` of a block with only an advisory lock skips the lease check | [Fixed earlier](commit-without-data-skipped-lease.md); its test has that case |

## Different, where PostgreSQL specifies no result

| Case | regionsql |
| --- | --- |
| A very large volatile operand of `BETWEEN` or `IN` | [Evaluates it once](between-evaluates-operand-once.md) |
| * `SET (a, b) = ROW((...).*)` beside other volatile assignments | [Evaluates the row as a whole](update-evaluates-in-list-order.md), so in another order |
| * A cursor's conditions, after its first fetch | May run before their fetch |
| * An `UPDATE` that changes no value, under a `FOR UPDATE` cursor | [Returns the row](locking-cursor-skipped-unchanged-row.md), with its current values |
| A join above a locking subquery of a cursor | [Depends on the join method](portal-read-views.md), as in PostgreSQL |
| * A `regtype` literal of a prepared statement, after the type is renamed | [Resolves the name again](prepared-literal-follows-settings.md), as PostgreSQL does whenever it replans |

## Checked by a second model

- **Cursors: refuted in part.** No plan that we tried in PostgreSQL runs a condition or an arm of `UNION ALL` before the first `FETCH`. [That is fixed, and two narrower cases are listed](cursor-keeps-earlier-settings.md).
- **Two mutations of one row: confirmed.** For a full join of two `WITH` updates, PostgreSQL 15 stored the first one's value under a merge join, and the second one's under a hash join.
  In 27,950 random transactions with foreign keys and `WITH` mutations, 35 outcomes differed from PostgreSQL's (242 with 0.3.0). In 23, PostgreSQL failed and regionsql did not;
  the 16 of those that we read appear to depend on the order of a scan. In 11 both failed with different codes, and one had `LIMIT` without `ORDER BY`.

## Left

The other remainders give an error or a stall, and no wrong row. Among them, [a large view column](view-columns-evaluated-eagerly.md) * can fail despite an outer `CASE`.
One accepts more: [a widened column](type-change-loses-widening-cast.md) takes values that PostgreSQL's stale cast refuses.
