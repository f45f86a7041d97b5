# `LOCK TABLE` locked a table that had been replaced

Found by a model testing reports. `LOCK invoices` waited while the holder renamed or dropped the table and created another. It then locked the old one and excluded no writer.

**Cause.** The name was resolved only before the wait.

**Fix.** After each new lock the statement reads the schema and resolves the name again, until it needs no further lock. It releases the lock of a replaced table.

**Elsewhere.** The same loop covers a view that was redefined, and checks the privileges again. Ordinary statements already restart after a wait.

**Test.** `TestTableLockResolvesItsNameAfterTheWait`.

**Cost.** Resolving the name again moved the snapshot, which [failed blocks that had only read](table-lock-fails-earlier-read.md).
