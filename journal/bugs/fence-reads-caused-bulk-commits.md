# Reads of table lock fences made local transactions bulk

Found by `TestSimulation`, whose seed 104 failed because the shop was still connecting when the first fault began. Its set-up took 6.4 s, against 1.6 s at e00228e.
The first guess was a race in the test.

**Cause.** Since a4a7f12 a commit reads one fence for each table that it wrote. Those reads counted against the transaction's memory budget, so a restock near the
simulation's small budget became a bulk transaction, which commits through the global log.

**Fix.** They no longer count. The set-up takes 1.7 to 1.9 s.

**Test.** `TestRecordedGlobalReadsKeepACommitLocal`.
