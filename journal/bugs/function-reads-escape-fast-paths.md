# The reads of a function escaped the fast paths

Models testing 5dae3ed3 found the first five rows, with no fault. The others were found by asking the same question at each site while fixing those.

| Site | Effect | Test |
| --- | --- | --- |
| Combined updates | The gateway evaluated a stable function, dropped its reads and sent only the result. 6 of 3 units were sold | `TestForwardedUpdateValidatesTheReadsOfItsFunctions` |
| A cursor with a volatile call | It took no fixed snapshot, and missed acknowledged commits | `TestCursorWithAFunctionSeesEveryAcknowledgedCommit` |
| A bound portal | It saw later writes of its transaction | `TestBoundPortalReadsThroughAFunctionAtItsBind` |
| A hint in a routine | `max_staleness(0)` was ignored | `TestStalenessHintInAFunctionBoundsItsStatement` |
| Reports | Each region chose its own row among the ties of a subquery | `TestReportUsesOneValueOfEachSubquery` |
| The outputs of a cursor | A function in the select list ran after the cursor's view had closed, and saw later writes | `TestCursorReadsThroughAFunctionAtItsOwnSnapshot` |
| Escrow | It skipped a `CHECK` that reads other rows, and ran a volatile one for a row that did not exist | `TestEscrowEvaluatesChecksAsALockingUpdateDoes` |
| Plan choice | It ran the checks of a domain without their slots, and failed with `XX000` | `TestPlanChoiceCallsNoRoutine` |
| Online schema changes | A job ran the check of a domain that writes, and failed with `25006` | `TestSchemaChangeRunsTheVolatileCheckOfADomain` |

**Cause.** Each site had its own test for an expression that reads nothing, and none knew routines or domains.

**Fix and cost.** They ask [one rule](../design/expression-effects.md). A nested query with a smaller staleness bound restarts the client's statement on fresh rows.
The parser of PL/pgSQL had also dropped a hint before the first keyword.

**Wrong guesses.** The first test of the cursor passed on the old code, because its seed made the writer's clock the slower one. The first test of the report
passed too: a plain comparison filters at the replica, so the scan never became long.

**Regression.** A model that reviewed the fix found that a report evaluated subqueries that no row needs, only to hash them: 6.1 s instead of 0.15 s.
The hash now omits up to 16 values that the gateway has not evaluated, and names them in its lowest bits, so no message changes. A part that needs one declines,
and is asked again with all values, which repeats up to a second of its work (`TestReportEvaluatesOnlyTheSubqueriesThatRowsNeed`).

**Regression.** A model that reviewed the fix found that no estimate called a routine any more, so `created > get_cutoff() ORDER BY id LIMIT 5` scanned the table. Estimates now call those that
cannot use a table (`TestPlanChoiceCallsARoutineThatUsesNoTable`). One that reads a table stayed unknown at first.
A client's query now takes its table locks first, calls such a routine for the bound of a range, and reports every error of that call that the statement has not caused (`TestPlanChoiceCallsARoutineThatReadsTheBoundOfARange`).
That costs one more call in each execution. A write has not chosen its region by then, and a routine's own query would double its work at each level of a recursion, so both keep the default estimate.
