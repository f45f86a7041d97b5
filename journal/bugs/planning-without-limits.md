# Planning ignored cancellation and the memory limit

Found by a model testing SQL. Planning 140,000 calls of `repeat('x', 65000)` passed three times `GOMEMLIMIT`. Other statements planned for minutes after their
`statement_timeout` and `pg_terminate_backend`.

**Cause.** The compiler had no context, and bounded each folded constant but not their sum.

**Fix.** It checks for cancellation at each expression, query, name, projection and join step, and charges expressions and constants to the node's memory limit.
The context is dropped afterwards, since the plan outlives the request. A subquery's fingerprint is computed once, not for each comparison.

**Other places.** Of 45 large statements with a timeout of 2 s, one still planned after 7 s: 30,000 conditions beside an `OR` of 30,000. That search is now linear.
PostgreSQL's lexer, which cannot be interrupted, is quadratic in `/*/*/*...`: three million took over 100 s. More than 32 adjacent comments are now refused.

**Left as it is.** Parsing and single passes over a statement are not interrupted. They delayed the timeout by up to 2.1 s in those statements.

**Tests.** `TestStatementTimeoutEndsPlanningAndComparisons`, `TestPlanningStopsAtTheMemoryLimit` and `TestAdjacentCommentsAreBounded`.
