# Damage to a temporary file was committed to every replica

**Found by** a model that tested 0.4.0.

**How it showed.** A bit was flipped in the gateway's file of a bulk transaction. The commit succeeded, and all replicas stored the altered row with valid checksums.

**Cause.** No temporary file had checksums. A sort also took a truncated file for the end of a run.

**Fix.** Bulk transactions, sorts, event queues and change feeds all use `storage.TemporaryFile`. It no longer exposes its file, and verifies each read against a CRC of every 4 KiB.
The checksums stay in memory, so no caller's offsets change, and a block that a failed writeback has left with old contents fails too.
A repeated scan, which reuses its first page, now also checks for the error.

**Tests.** `TestTemporaryFileReturnsWhatWasWrittenOrAnError` and `TestDamagedTemporaryFileFailsItsTransaction`.

**Cost.** 1 MiB of memory for each GiB of temporary files, and one copy for each read.
