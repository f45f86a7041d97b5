# A node with a stalled store did not exit after SIGTERM

**Symptom.** Found by a model testing the fixes to drains, region changes, backups and shutdown. The process still ran 45 s after the signal.

**Cause.** The close timeout starts with the close, but the drain and the stop record wait for the store before that.

**Fix.** The process exits with an error 30 s after the signal.

**Cost.** A healthy node that needs longer exits as in a crash, and its next start replays the log.

**Test.** `TestStopAfterASignalEndsWithoutACloseTimeout`.
