# A `max_staleness` hint was ignored

Found by a model testing faults. Under `SET LOCAL max_staleness`, `(SELECT /*+ max_staleness(0) */ ...) UNION ALL ...` missed acknowledged commits.

**Cause.** The search stopped after the first token, which was the parenthesis.

**Fix.** Leading parentheses do not count.

**Other places.** A hint after a `WITH` list, in a subquery or at the end of a statement was ignored too. It is now an error, unless it repeats the statement's hint.
The first version of that rule also refused `EXPLAIN ANALYZE /*+ ... */ SELECT`, which the shop's load generator sends. The hint of a query within `EXPLAIN`,
`DECLARE`, `PREPARE` or `COPY` now applies.

**Tests.** `TestStalenessHint`, `TestMisplacedStalenessHintIsAnError`.
