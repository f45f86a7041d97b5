# SIGTERM cancelled the exit of a failed node

**Symptom.** Found by a model testing the operator's tools. A node whose store had failed on a full disk never exited if it got SIGTERM within its close timeout of 10 s.

**Cause.** After the signal nothing read the close timeouts, and the close waited for a flush that could not succeed.

**Fix.** The drain, the stop record and the close run beside the wait for that timeout.

**Cost.** A healthy node whose close takes over 10 s after its drain now exits with an error instead of waiting. Its next start replays the log.

**Test.** `TestSignalDoesNotCancelTheCloseTimeout`.
