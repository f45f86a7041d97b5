# Open: A pending direct commit prevents a recovery's rollback

**Found by** a model testing the [recovery of pending direct commits](paused-gateway-acknowledges-aborted-commits.md), which introduced it.

**How it showed.** The copy of one table lagged while 20 transactions wrote it and a second table. A direct commit then deleted one of those rows and wrote a healthy
region. Its region, with its gateway, was lost before the last response. The recovery kept that commit, and 19 of the others in part, which it counted.
Before that change it aborted the commit, and rolled the 20 back.

**Cause.** `addPreparedCommits` commits the attempt before the recovery point is chosen. The attempt depends on a row that changed during the lag, so it cannot be replayed,
and `planRollback` refuses to undo it.

**Fix.** None yet.

**Test.** `test/knownissues/testdata/regions/pending-direct-commit-prevents-rollback.py`, an expected failure.
