# A mutation that the select list reads ran before one in `FROM`

Found by a model testing [the order of mutations](unread-mutation-runs-first.md), whose regression it was.
`WITH old AS (DELETE ...), new AS (INSERT ... ON CONFLICT DO NOTHING ...) SELECT (SELECT ... FROM new) FROM old` left no row.

**Cause.** The queries that a statement reads were ranked in the order of `parse.ListNodes`, which protobuf varies between builds. Any equal name counted as a read.

**Fix.** `plan/read_order.go` follows PostgreSQL's evaluation: `LIMIT`, uncorrelated conditions, `FROM`, `WHERE`, `HAVING`, then the select list.
It resolves names by scope, and enters only the queries that are read. `parse.WalkChildren` now has a fixed order for all callers.

**Elsewhere.** Of 1,248 statements in 52 shapes, 572 differed from PostgreSQL 15 before and 64 do now.

**Remaining.** PostgreSQL's order follows its plan in a join of two mutations, and for a subquery in the filter of one side. Here it is that of the text.
It interleaves a query that `RETURNING` or `DO UPDATE` reads with the statement's rows, which steps that run whole cannot imitate. It documents all of these orders as unpredictable.

**Cost.** Not measured. **Test.** `mutation_order.sql`, recorded from PostgreSQL 15.
