# A backup reset a column whose drop a global recovery had lost

**Found by** a model testing the operator's tools.

**How it showed.** The lost part of the global log had dropped two columns, so they returned. The region was then recovered from a backup of that period.
The row `(1, 'a@example.com', 0)` became `(1, NULL, 1000)`, where 1000 is the default with which that column had been added. The row never had those values,
the read replica had the right ones, and the command printed nothing about them.

**Cause.** A backup omits dropped columns. `RegionSource.HasTable` in `internal/sql/backup/region_source.go` compared only the storage of the primary
index, so the backup's rows replaced those of the copy although its descriptor lacked a current column.

**Fix.** If the backup precedes the recovery of the global group and has dropped a current column, each of its rows takes that column from the row
with the same key in the older copy. The command names the column.

**Elsewhere.** The indexes of that column are not in the backup either, and the repair builds them. A column whose fill was in progress is
also absent from a backup; the recovery repeats that fill as before.

**What remains.** The values are as old as the copy. A row that no copy has gets NULL, or the default with which the column was added.

**Cost.** In that case the recovery reads the table's copy once more.

**Test.** `TestS21ColumnOfALostDropKeepsTheValuesOfTheCopy`.
