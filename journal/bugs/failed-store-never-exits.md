# A node whose store had failed did not exit

**Symptom.** Found by a model testing storage. After a flush failed with `ENOSPC`, a node stopped serving, but in 5 of 13 runs its process stayed, so no service manager restarted it.

**Cause.** Closing waits for every task. One was in Pebble's write stall, which cannot be cancelled and ends only with a successful flush.

**Fix.** A node that has stopped by itself, for any reason, exits with that reason if it has not closed 10 s later. For its files that is the same as a kill.

**Cost.** A node with a corrupt store that takes over 10 s to close exits instead of rebuilding the store in the same process.

**What remains.** The stop after `SIGTERM` has no such timeout.

**Test.** `TestFailedNodeThatCannotCloseReportsItsFailure`, in which a blocked task stands for the write stall.
