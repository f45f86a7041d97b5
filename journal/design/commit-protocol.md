# Fences, rounds and watermarks

Decisions in the commit protocols that differ from the first design. None was measured by itself; each removes a log write or a message.

**A deadline instead of a logged fence.** Recovery of a multi-group commit must stop a prepare that is still in transit. Every
prepare already carries V and is refused above it (S8), and a later leader's clock is above an earlier one's (S3). So "no
prepare, and my clock is past V" is final, and nothing needs to be logged or cleaned up.

**Watermarks instead of a "forget" message.** An outcome must be kept until all participants have logged it. Tracking that per
transaction needs a third message. Each group instead reports one timestamp, five times a second while it is busy.

**Commit records name rounds.** The first sketch let a later prepare replace an earlier one of the same transaction. That is
wrong: the global log runs ahead of regional logs, so a lagging replica could learn of the commit while it has only the earlier
prepare, and install the wrong writes. Each prepare is now its own round and the record lists those that count. A lost
reply and a rollback to a savepoint need no further mechanism: their rounds are not listed.

**A commit request is never retried.** A second attempt could be refused for a reason that later disappears while the first
is still in the network. After a lost reply the gateway logs a fence and reads the answer from the log. (The two copies
that cross regions on separate connections are one attempt: the receiver executes only the first.)

**An exclusive lock names its columns only at prepare.** Until then it excludes writers but no readers, so a transaction
that sits idle with a row locked does not block the commit of one that merely read the row.

**Global reads are locked only after two conflicts in a row.** Locking them turns a checkout into a global transaction of
several hundred milliseconds, while a plain retry after a price change almost always succeeds in a few.

## The gateway's side as a state machine

**Problem.** "Do not abort an attempt whose outcome is unknown" was written as `lastRound--`. With that line deleted all tests passed,
although one group then committed and the other aborted. Six places built a `Finish` whose zero values chose the operation.
The code now calls a round a prepare attempt.

Package `txn/commit` has the protocol without I/O. `Attempts` is the only source of notices, and asserts that no attempt in doubt is aborted or
followed by another. A test times out the gateway at 21 moments while the participants query each other.

- **One event per operation, not per response.** A step for each response would allow an abort before the slowest reply, but
  the machine would then own timeouts and leader retries, which belong to the router. Not built.
- **The `lastRound++` after a global commit did nothing,** which is why no test missed it. It kept the notice's commit timestamp from matching
  a logged round, but every group with the last round is named by the commit and gets no notice. The other groups now get a plain abort.
- **A wait for locks takes an attempt number** instead of borrowing the next one. Numbers need not be consecutive.

`go test ./internal/kv/txn -run XXX -bench LocalCommit -benchmem -benchtime 5000x -cpu 1`, 11 alternating runs on a heavily loaded
machine, as median (range). The time differences are within the noise.

| Transaction | Before | With the state machine | Allocations |
| --- | --- | --- | --- |
| One group | 40.9 µs (35.0 to 46.1) | 41.8 µs (31.1 to 52.8) | 59 and 59 |
| Checkout | 275 µs (246 to 515) | 267 µs (239 to 348) | 344 and 344 |
