# A sold-out row refused the commit of the other lines

Found by a model testing clients. A cross-region block used only guarded updates, as the hint of `53400` advises. One line was sold out, and the `COMMIT` of the others got `53400`.

**Cause.** The commit validated the rejection as an exact read of the counter. That needs a cross-region shared lock, which a hot row refuses past its budget.
Only a retry, or a block with another delta of that row, replaced the read with the negated guard.

**Fix.** Every cross-region commit does. It thus neither stops the row's writers, nor fails because the counter has moved while the guard stayed false.

**Elsewhere.** An update that a `CHECK` rejects shows the whole row, so a commit from a savepoint does need the lock. That transaction is now exempt from the budget.

**What remains.** A guard that rejects an update on the exclusive path is still an exact read. So is the absence of a row: after a sold-out row was deleted, 88 commits of 16 such buyers got `53400`.

**Cost.** Such a commit first reads the row once more, which can take a round trip.

**Tests.** `TestHotRowRefusesNoBlockThatFindsItSoldOut`, `TestCommitAfterASoldOutRowFailsOnlyIfItsGuardBecomesTrue`.
