# What we assume of Pebble, etcd/raft, Linux and the Go runtime

A model compared the code with these dependencies' sources and documents, and listed the mismatches below. Each is fixed, or safe for the reason given. The tests fail if an upgrade changes the behaviour.

## Pebble

| Mismatch | Outcome | Test |
| --- | --- | --- |
| A write stall has no slow file operation, so it moved no leadership | Fixed: `MeasureStall` counts from `WriteStallBegin` to `WriteStallEnd` | `TestWriteStallIsMeasured` |
| `AsyncFlush` blocks during a write stall | Safe. Only the maintenance goroutine calls it, without a mutex, and its other writes block then too. Meanwhile logs are not truncated and durable positions do not advance, which errs towards keeping data. [Back pressure](../bugs/followers-exceed-memory-limit.md) bounds the memory | The same |
| The read-only inspection deleted `OPTIONS-*` | Fixed: it hides the file | `TestInspectionKeepsAndIgnoresADamagedOptionsFile` |
| Without that file, `Open` does not compare the merger's name | Safe. Each table records the name, and Pebble checks it when it opens the table. Without a write-ahead log, all data is in tables | `TestTablesOfAnotherMergerAreRejected` |
| The names of the write categories are private | Pinned | `TestCompactionWaitsForDiskSpace`, `TestFailedFlushIsRetriedAfterADelay` |
| So is the layout of a Bloom filter | Pinned. It is part of the table format | `TestFilterIsBoundedAndMatchesItsKeys` |
| `Finish` did not reset the filter writer | Fixed | `TestFinishResetsTheFilterWriter` |

## etcd/raft

| Mismatch | Outcome | Test |
| --- | --- | --- |
| `MsgStorageAppendResp` is delivered before the sync | Safe. It only lets the library read entries from the log in memory, and apply them once committed. Votes and acknowledgements, the leader's own too, wait for the sync, so a committed entry is durable on a majority. A crash can leave a store ahead of its log, but only by committed entries. An only voter commits nothing before its own sync | `TestFollowerRestartsWithAStoreAheadOfItsLog` |
| A commit notice is stepped as a heartbeat, possibly from member 0 | Safe. It changes no term or vote, and its response is dropped | `TestHeartbeatWithoutASenderOnlyCommits` |
| The context of a transfer's vote request is a private constant, and only some fields of each message type are encoded | Pinned | `TestEncodingKeepsEveryFieldThatTheLibrarySends` |
| A refused membership change is only logged, and the log was discarded | The library now logs at debug level. A refusal is safe: it becomes an empty entry, after which the leader proposes again | `TestRefusedMembershipChangeBecomesAnEmptyEntry` |

## Linux and the Go runtime

| Mismatch | Outcome | Test |
| --- | --- | --- |
| `CLOCK_MONOTONIC` served as the machine's uptime. After a suspension, or in another time namespace, an earlier wall clock could match the clock marker | Fixed: `CLOCK_BOOTTIME` minus the namespace's offset. No suspension or namespace was run | `TestUptimeIsThatOfTheMachine` |
| The persistent marker had no checksum | Fixed. A damaged one makes the disk suspect, since it may have exposed an older copy | `TestDamagedMarkerFileContradictsEveryLog` |
| The parents of a new state directory were not synced | Fixed, also for the data directory, which had the same bug | `TestNewParentsOfTheDataDirectorySurviveAPowerLoss` |
| The event loop blocks in a raw `epoll_pwait` | Safe. The runtime's preemption signal ends the call. With `GODEBUG=asyncpreemptoff=1` a collection waits for its timeout of 10 ms, which costs only latency | `TestGarbageCollectionInterruptsAPoll` |
