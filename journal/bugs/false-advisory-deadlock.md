# A hold on another column caused a false deadlock

Found by a model testing progress. A block that had added to `view_count` got `40P01` while it waited for a buyer, who waited for another buyer's hold on the last unit.

**Cause.** Any two locks of a row counted as conflicting. The leaders' own edges had the same defect: a request that awaited holds pointed at all of them.

**Fix.** Such a request has edges only to holds on its own columns, or on those that a condition joins to them.

**Test.** `TestHoldOnAnotherColumnCausesNoDeadlock`, with an advisory lock and with row locks alone.
