# Open bugs found by testing fixes

Found by models testing the fixes named below. No repair has been built yet. The names are scripts of `test/knownissues/testdata`, where the README links one.

**The mix with all shapes collapses.** At 2,000 checkouts a second for 60 s, in two runs each on a shared machine, e00228e committed 1,961 and 1,873 a second,
3260751 1,511 and 1,639, and 749435be 1,344 and 1,242. The last failed 16,814 and 19,778 of about 58,500 ordinary local checkouts. The likely cause, not bisected, is that
a block's locks wait for cross-region holds (69d277e3, widened by 2bb1badf). An untried repair is to wait only on rows that are not hot.

| Bug | Origin | Cause, from reading |
| --- | --- | --- |
| `last-units-waiter-blocks-restock`, `last-units-waiter-false-deadlock` | Caused by 7325fc8 | Every later hold queues behind a starving waiter |
| `recreated-index-leaves-stale-regclass` | Caused by 8e35d71 | The literal records no dependency on the index |
| `view-alias-breaks-locking-clause` | Caused by 8e35d71 | A new alias is not applied to the locking clause |
| `locking-subquery-runs-at-declare` | Remainder of ca2e9486; e00228e refused the `FETCH` | Sorts are deferred to the first `FETCH`, but aggregates are not |
| `type-change-loses-widening-cast` | Remainder of c1861d2 | An implicit widening cast is not kept |
| `committing-lock-holder-terminated-late` | Remainder of 7826f004 | The termination waits for a commit or a release |
| `substituted-null-sorts-wrongly` | Caused by 5770dcd2 | A `NOT NULL` column holds NULL |
| `clean-stop-of-replica-splits-commits`, `local-bulk-commit-prevents-rollback` | Remainders of f8abc3ea | The recovery makes no rollback in these cases |
