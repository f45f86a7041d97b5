# Open: a backup resets a column whose drop a global recovery has lost

**Found by** a model testing the operator's tools.

**How it showed.** The lost part of the global log had dropped two columns, so they returned. The region was then recovered from a backup of that period.
The row `(1, 'a@example.com', 0)` became `(1, NULL, 1000)`, where 1000 is the default with which that column had been added. The row never had those values,
the read replica had the right ones, and the command printed nothing about them.

**Cause.** A backup omits dropped columns. `RegionSource.HasTable` in `internal/sql/backup/region_source.go` compares only the storage of the primary
index, so the backup's rows replace those of the copy although its descriptor lacks a current column.

**Fix.** Open. The recovery could name each column that the backup's descriptor has dropped, or take its values from the copy.

**Test.** `test/knownissues/testdata/operator/backup-resets-revived-column.py`, an expected failure.
