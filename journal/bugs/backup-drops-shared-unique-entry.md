# A backup dropped part of a unique entry that duplicates share

**Symptom.** Found by a model testing the operator's tools. A backup with recovered duplicates was restored. Deleting
one of the rows removed the entry of the other, and the unique index then accepted a new duplicate.

**Cause.** The export omits the values of dropped columns by keeping only the columns of the table, and so omitted
`duplicatesColumn`. No other caller of `RetainColumns` copies entries.

**Fix.** It keeps that field.

**Cost.** None.

**Test.** `TestS20BackupKeepsAnEntryThatDuplicatesShare`.
