# Guards are reads

**Problem.** With a guarded decrement followed by a second `UPDATE` of the same row, 24 buyers bought 6 to 8 of 5 units, with no
fault injected. The guard was stored with the buffered delta. The second statement replaced that entry, and a savepoint rollback
removed it. That is harmless while the hold exists, but a leader drops holds in five ways: a leader change, a range move, 5 s of
idleness, a transaction that turns global on a row with a waiting exclusive lock, and an early release during a long wait.
Each was justified by "the prepare takes its locks again", which was true only of conditions that were still in the write buffer.
The workloads never sent two statements for one row, so no seed found it.

**The rule now.** A granted update reads a predicate: the row exists, its changed columns are not NULL, and the guards, `CHECK`s
and type ranges hold. It is kept in the read set, with the two properties of any read:

1. It is true at the snapshot, and is checked whenever the snapshot moves.
2. The commit validates it and protects it until the outcome.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Commit of a rolled-back guard | An exact read of the row: it conflicts with every other buyer. A new kind of logged lock: a change of the stored format | A delta of zero with the same conditions |
| Commit of a guard whose row was then replaced | Conditions on the replacement: a change of the stored format, and the client would see a row that contradicts its own update, or get `23514`, before the commit | By property 1, an exact read at the snapshot. The row is locked exclusively anyway |
| A grant on a row that is newer than the snapshot | Always move the snapshot: a recheck for every buyer of a hot row. Move it only when that row is read: other rows of the restock stay invisible | The leader evaluates the conditions at the snapshot too, for the worst outcome of the other holds. The snapshot moves only if they may be false there |

**What failed.** The first version prepared every rolled-back guard again, and a remote checkout with a rolled-back line took 3
round trips instead of 2. A guard that the remaining hold implies now needs nothing. The race of 24 buyers did not oversell in
virtual time without the fix, in seven variants of delays and regions. The tests that detect the defect drop the hold at a fixed point.

## Three other reads that were not what they seemed

- **A locking scan returns the latest rows, not the snapshot's.** If the replicas had flushed the history since, the recheck
  compared the old snapshot with the new one by value. A row that was deleted before the scan and inserted again after it is equal
  in both, and was skipped. Such a read now counts as changed, and the statement restarts. If the snapshot cannot follow a
  read (a timeout, a cancellation), the read is discarded, so that every recorded read is valid at the snapshot.
- **A term with coefficient zero still reads its column.** `balance + 0 * overdraft` and `overdraft - overdraft` are NULL for a NULL
  `overdraft`. Conditions keep such terms, and a NULL sends the update to the exclusive path.
- **`FOR UPDATE` without a write** committed as a read-only transaction: serializable, but two workers ran one job. Checking that the rows
  are unchanged would miss a second worker that holds the lock and has not committed yet, and needs a wait of the clock bound to see
  the latest commit. The commit instead asks each leader whether it still has the locks: one round trip and no log entry.
