# An extra byte disabled the log's end record

Found by a model testing 4a950ae6. After a byte was appended to `wal/end`, later damage to the end of an only voter's log dropped commits silently.

**Cause.** A file of any other length than 12 bytes counted as torn, and no write truncates it.

**Fix.** The check reads the first 12 bytes. No other file was examined for this mistake.

**Test.** `TestOnlyVoterWithDamagedSyncedDataExitsAndChangesNothing`.
