# Review of the transaction protocols

A model that did not write the code read `internal/kv/txn` and `internal/kv/replica`, with `mvcc`, `lock` and `protocol`, against the
guarantees. Each defect in the table had a failing test before its fix.

## Found and fixed

| Defect | Fix | Test |
| --- | --- | --- |
| **Strict serializability.** T1 restocks and changes a price at W. Before W is settled, T2 gets a hold on the new stock and is acknowledged. T3 then starts on a slow clock and reads the old price. | Grants exclude unsettled deltas of transactions with global writes. | `TestS10HoldDoesNotRelyOnAnUnsettledDelta` |
| A late escrow request was logged after its transaction's commit record. Each fence answered "committed", so the round kept its locks and its group's watermark forever. | An inquiry looks the record up first. | `TestAttemptLoggedAfterItsCommitRecordIsResolved` |
| A round named a participant without a group, and the gateway failed. The inquiry never ended. | That participant, or a retired one, counts as having no trace of the round. | `TestAttemptWithUnroutedParticipantIsResolved` (not the retired case) |
| A burst of large commits became one log entry of any size. | Entries are cut near 1 MiB; each closes the time of its cut. | `TestS4LargeBatchIsCutBelowItsRemainingWrites` |
| Read responses above the frame or queue limit closed the connection. The read could fail for good, and unrelated calls ended in `40003`. | The replica refuses; the gateway divides or repeats the read. | `TestLargeReadDoesNotBreakTheConnection` |
| A locking read waited without a timeout while the global log stalled. | It is refused, and retried under the unavailable timeout. | `TestLockingReadTimesOutWhileTheGlobalLogStalls` |
| A long lock wait used up the unavailable timeout, so a leader change failed it at once. | A lock wait counts for at most 2 s. | `TestLockWaitDoesNotConsumeTheUnavailableTimeout` |
| A lock timeout in a global commit was reported as `58R01`. | `55P03`, after the fence. | `TestGlobalCommitReportsLockTimeout` |
| A read resumed by shutdown reported the closed engine as a storage error, which made tests flaky. | Only a loaded replica reports one. | `TestReadResumedAfterCloseReportsNoStorageError` |
| In race builds only, a bulk commit panicked in Pebble on an empty lower bound. | The bound is nil. | `TestBulkTransactionsMatchModel` with `-race` |

Two steps of bulk transactions were quadratic. Each rewritten chunk skipped the tombstones of the whole remaining run:
`BenchmarkRewriteOverTombstones` went from 207-219 ms to 124-128 ms (three alternating runs, 4 cores of a shared machine).
Each spilled write was compared with every rollback; that is now a binary search, not measured.

For the first defect, two other fixes were considered and not built. Share-locking the escrow columns at prepare deadlocks two
such transactions on one row. Excluding every unsettled delta adds a scan to each checkout's grant, and is needless: regional rows stay
locked until W is settled, so only a global row can reveal the order.

## Wrong guesses

- A global replica that replays its log could let regional replicas fold past commits that it has yet to apply again.
  Replication never installs a snapshot below the applied index, and the test passed without a fix; both were dropped.
- A restart in the middle of rewriting a bulk transaction is safe (`TestS15RestartBetweenRewriteAndDeletionOfChunks`).
- The simulation first ran with memory budgets of 100 and 400 bytes. In 70 seeds it found no safety violation and one of
  availability. At that size the availability probes themselves (up to 699 bytes) are bulk, hence global, transactions, and the
  primary region was cut off. The budget is now 800 bytes; the checker is unchanged.

## Left as they are

These come from reading and were not reproduced. Each costs time or a retry, not a right answer.

- Rewriting a bulk transaction stops its group's fold. If that lasts until 512 MiB of newer versions accumulate, writes are refused.
- A restarted replica lacks older pins. A long reader that asks it moves its snapshot, and may get `40001`, instead of asking another.
- Small reads run on the connection's reader goroutine, so a disk read delays the requests behind it.
- Each release of a row lock visits all its waiters, of which there can be 16,384.
- The decoders reject malformed bytes, but replicas trust the keys in a peer's well-formed request.

## Clock bounds and global failover

Another model reviewed [clock-bounds.md](../design/clock-bounds.md) and [global-failover.md](../design/global-failover.md). `TestS2StepsLeaveNoReadStale` compares
every serving node's HLC with every other's uncertainty limit, every 3 ms of virtual time. All ten of its cases failed. The fault simulation had
missed them because it keeps offsets within E/2 of true time, or puts them 2E and more away. The first two defects came with the bounds; the others are older.

| Defect | Window of commits that a read could miss | Fix |
| --- | --- | --- |
| One extreme clock steps inward and dies, and the other steps outward. The old reading still sets a bound. | 14 to 18 ms | No start or step is confirmed for 500 ms, the lifetime of a reading. This replaces the wait after a step forward. |
| Both extremes take steps too small to detect. | 3.5 ms | The tolerance is E/25 instead of E/10, and both bounds leave twice that. |
| A node that had stopped serving still pushed its time into its peers' HLCs, indefinitely. | 16 to 38 ms | An untrusted HLC follows messages only. |
| The neighbours confirmed a step or a restart before distant peers had answered. | 3 to 15 ms | A confirmation hears every reachable peer, and allows 1/128 of a round trip for asymmetry instead of 1/32 (1/2 after a restart). |
| A step went beyond E of a distant node that is never measured. | 3 ms | Heartbeat replies report the extremes of the replier's neighbours. |

The cost, in the runs of [clock-bounds.md](../design/clock-bounds.md#result) but for 8 s: a remote read's median minus its objective in ms, worst / mean. One run each, alternating.

| Seed | Before | After |
| --- | --- | --- |
| 1 | -18 / -34 | -15 / -30 |
| 2 | -18 / -31 | -15 / -28 |
| 3 | -14 / -29 | -9 / -24 |

A step back now stops a node as long as a step forward, so new statements wait for the confirmation instead of failing. A start waits for it too.
Two ways to avoid the 4 ms were rejected without building them. Delaying small steps forward in the HLC breaks settledness on a node that notices its
step late. Relying on the estimate of the fastest clock assumes symmetric paths.

The test first moved both extremes back at one instant, and still failed by 1 ms: an HLC needs as long as an undetected step to follow it back.
Separating the two steps in the test was wrong. [The audit](release-audit.md#clocks) restored the case and added 4 ms to E in every limit and wait.

`TestPgLocksIdentifiesABlockerOnAnotherNode` failed in 0 of 100 runs before global commits took the lowest possible timestamp, and in 28 after. The
four extra locks were not placement's, as first assumed, but those of the test's own setup: two more `CREATE USER` made them six. The leader releases
a settled commit's locks in a sweep every 20 ms, so the race was always there. The test waits for that sweep, and its count is instant again.

Found sound:

- **Elections.** None was spurious in 300 s of virtual time each at 1%, 5% and 10% loss, nor in one 40 s run of 15 processes and the driver on 2 cores at 4,000 offered checkouts a second.
- **The global leader's lease** (490 ms) now outlasts the voters' support (300 ms). That is safe, since it answers no read above what the log has closed or leased. A deferred pre-vote passes the S3 check again.
- **Merged and retained acknowledgements.** Each states a fact about one run of a holder and one log index, so delay, repetition and a change of leader do not matter. A release reads what was relied on after the last reliance.
- **Calls abandoned at a change of leader.** A commit is fenced, never sent again. Of several parallel calls, the later ones can miss the notice and wait for the transport's timeout (from reading; not fixed).

Slow category pages after the global leader was killed did not recur: 97 and 42 ms at most with the default pools, 38 and 76 ms with 600 read connections.

## Review of preceding locks, direct commit, preloading and the disk marker

A model that wrote none of these read them against the promises. Each test below failed before its fix.

| Defect | Fix | Test |
| --- | --- | --- |
| **Lost update.** A retry locks a contended remote row at a plain read, which records some columns. A later `UPDATE` reused that row, so once the lock was lost, a change of another column went unchecked. | Only a read of all columns is reused. | `TestS7RetryLockOfSomeColumnsDoesNotStandInForTheRow` |
| **Lost commits.** A snapshot older than a group had nothing to check, and counted as current after 200 ms. It then became an empty initial voter and helped to elect a leader without the commits. | A disk stays suspect until the node has the current topology. | `TestS12SnapshotStaysSuspectForAGroupThatItDoesNotKnow` |
| A checkout with a local hold and a remote write lost its hold to each drain: 59 attempts behind 60 remote writers. | After four failures it keeps the hold. | `TestRetriedCheckoutDoesNotStarveBehindGlobalLocks` |
| Local holds overtook an exclusive request for as long as the row had a deferred hold: the request's own, or one of a stream of local holds that turn global. | The own hold does not count, and a drain stops local holds after 2 s. | `TestUpgradeOfADeferredHoldDoesNotStarveBehindLocalHolds`, `TestDrainEndsDespiteHoldsThatTurnGlobal` |

The starvation fixes cost little. With `--shapes returning=5,for-update=5` at 750 checkouts a second on 50,000 products (five nodes and the
driver on 10 shared cores, data in memory, three alternating pairs of 12 s), the worst region's p99 went from 633, 849 and 674 ms to 648, 793 and
688 ms for local checkouts, and from 1,413, 1,577 and 1,664 ms to 1,450, 1,590 and 1,710 ms across regions.

The new log commands and run descriptors had kept format version 1, so an older binary would have accepted data that it cannot read. The
version is now 2. Five clusters of six 0.1.0 processes were killed under checkouts, one before and four after the commit of a repricing of
200,000 rows, and restarted on the new binary (data in memory). Each had every acknowledged order, all or none of the repricing on every node,
and a clean history afterwards. The old binary then refused each directory, naming both versions.

`TestS16SlowParticipantCannotPushTheCommitPastAHold` failed in 11 of 240 runs. Its bound on which commits may get `40001` assumed W at the
end of its log entry, and is now one entry (10 ms) earlier. Its check of the stock is unchanged.

Two guesses were wrong. A late notice can mark a locally prepared hold as deferred, but its intent still keeps locks from preceding it
(`TestS16LateNoticeDoesNotDeferALocalCommit`). A coordinator cannot retire before its dependent group knows the outcome, since it keeps that outcome.

Left as it is, from reading: a marker knows nothing of a later run from another path or machine. A copy that returns to the first one counts as
current unless a reachable witness saw that run. [replication.md](../../docs/replication.md#detecting-an-older-disk) gives the operator's step.
