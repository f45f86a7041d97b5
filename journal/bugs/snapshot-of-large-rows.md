# A snapshot of large rows never arrived

**Symptom.** Found by a model testing storage.
Over 1 Gbit/s, every snapshot of 8 MB rows ended in `unexpected EOF`.

**Cause.** The window counted 64 chunks, and a chunk holds at least one row. The replies exceeded the connection's queue of 64 MiB. Abandoned transfers then
held the four export slots for 30 s.

**Fix.** A chunk travels in replies of at most 272 KiB, and a receiver that fails cancels its transfer. Sizing the window from earlier chunks would
fail where large rows follow small ones. The reply has a new field.

**Test.** `TestSnapshotOfLargeRowsHasBoundedReplies`.
