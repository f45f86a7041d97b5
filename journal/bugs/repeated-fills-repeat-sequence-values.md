# Recoveries from a backup gave several rows one value of a sequence

**Found by** a model that [checked an older suspicion](verdicts-on-suspicions.md). Another model found the second case while it wrote the test.

A region's recovery repeats the fill of a column that its backup lacks. The test has two tables with 100 rows in each of three regions, fills both from one sequence, and recovers two regions.

| Sequence | Distinct values in 600 rows | Cause | Fix |
| --- | --- | --- | --- |
| Exhausted by the original fill | 320 | Each table in each recovery counted its values outside of the range from 0 | A global row of the sequence counts them. A recovery reserves 32 at a time, or an eighth of those it has used |
| Dropped over a minute earlier | 400 | Its position was reclaimed, so it started over with the values of the surviving rows | The position stays as long as the record of a fill names the sequence |

**Rejected.** Giving each region every nth value needs no stored state. But it misses two tables in one region, and overflows a `smallint` column n times earlier.

**Cost.** One global commit for each reservation. A repeated recovery uses further values, and a row gets NULL, with a message, once the sequence's type has none left.

**What remains.** The counter is written from cluster version 6 on, and a recovery of the global group can lose its last updates. A position that 0.4.0 has reclaimed stays lost.

**Tests.** `TestS21RepeatedFillsRepeatNoValueOfASequence` and `TestSequenceOfAFillIsDeletedOnlyAfterItsDropAndThatOfAllItsTables`.
