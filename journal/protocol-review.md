# Review of the transaction protocols

A model that did not write the code read `internal/txn` and `internal/replica`, with `mvcc`, `lock` and `protocol`, against the
guarantees. Each defect in the table had a failing test before its fix.

## Found and fixed

| Defect | Fix | Test |
| --- | --- | --- |
| **Strict serializability.** T1 restocks and changes a price at W. Before W is settled, T2 gets a hold on the new stock and is acknowledged. T3 then starts on a slow clock and reads the old price. | Grants exclude unsettled deltas of transactions with global writes. | `TestS10HoldDoesNotRelyOnAnUnsettledDelta` |
| A late escrow request was logged after its transaction's commit record. Each fence answered "committed", so the round kept its locks and its group's watermark forever. | An inquiry looks the record up first. | `TestRoundLoggedAfterItsCommitRecordIsResolved` |
| A round named a participant without a group, and the gateway failed. The inquiry never ended. | That participant, or a retired one, counts as having no trace of the round. | `TestRoundWithUnroutedParticipantIsResolved` (not the retired case) |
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
