# Open: A recovery rolls back for a participant that only read

**Found by** a model testing the [rollback across two lost regions](two-lost-regions-split-direct-commits.md), which introduced it.

**How it showed.** A direct commit read an unchanged row of one region and inserted a row in another. Nine local inserts followed. Both regions were lost,
and the copy of the first lacked the prepare. The recovery of the second kept none of the ten rows, although its copy had them all. Before that change it kept all ten.

**Cause.** `findOrphanedCommits` treats a commit as partial if the copy of any participant lacks it. `AttemptSummary.Participants` includes the groups that only
validate reads, in which a commit has nothing to lose.

**Fix.** None yet.

**Test.** `test/knownissues/testdata/regions/rollback-for-read-only-participant.py`, an expected failure.
