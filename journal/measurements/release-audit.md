# Release audit

Each auditor was a model that did not write the code. It checked the promises of the README and of `docs/` on 15 processes from
`regionsql sim start`, with its own client and checker. Those share no code with `internal/tools/workload`. Only the third's, which the fourth extended, are in the repository.

## Fourth audit

No run found a wrong answer or lost data. **The audit failed**: inserts of serial keys could stall for over 40 s while `setval` ran every few seconds.
[lock-liveness.md](../design/lock-liveness.md) has the cause, the fix and the later runs.

### Runs

All 15 nodes and the clients had 8 cores of a machine whose load average was 30 to 70. Builds and other clusters often shared those cores.

| Code | Arguments | Committed, reads included | Unknown outcomes | Result |
| --- | --- | --- | --- | --- |
| `1533d57` without the timeout's extension | Cuts over TLS (‡ below), with the third audit's client and checker | 115,624 | 504 | Passed |
| The same | `-faults kill-leader` | 13,453 | 34 | Passed |
| `302ecb3` | Seed 1 | 167,328 | 344 | **127 transactions over 40 s** |
| `2098fb1` | Seed 1 | 172,758 | 430 | **26 over 40 s** |
| `2098fb1` | Cuts over TLS ‡ | 104,332 | 527 | **61 over 40 s**; no late refusal |

No check, bound or workload was changed after a failing run.

### New promises

The [third audit's promises](#promises) are still checked. The new transactions are 4 of 22 kinds of write, and 45 more clients.

| Promise | Check | Result |
| --- | --- | --- |
| Serial keys are unique against explicit values and `setval` | Both land within 8 of the latest draw. Each key is stored once, and `23505` needs a stored one | Held, but **stalls** |
| A `region_from` child is in its parent's region, and moves with it | Lookups by the foreign key are fresh and serializable while parents move; no child ends elsewhere | Held |
| A key that generates its region is unique | One insert of each key, in that region, and none across a cut | Held |
| Combined decrements answer as if successive | 45 clients send one statement at once, until 40 units are sold out | Held |
| No `53400` for decrements, single statements, pipelines or blocks that only read | Only 7 listed kinds of block may get it | Held |
| A healed cut stalls no other region | The probes, for 4 s after the heal | Held for cuts of 9 s |
| `unavailable_timeout` has two exceptions, not three | Unchanged; see [global-failover.md](../design/global-failover.md#late-refusals-and-long-stalls-over-tls) | Held |

As a control, a server was built that marks no explicit key and applies a combined update once. The checker reported both on 15 nodes. With one node
per region it reported only the first, probably because too few updates were combined.

Not checked: adding, dropping and recovering regions; the loss of a majority of regions; `--exclude-region`; an upsert by a unique key during a cut; waits among
schema changes; a full disk; statistics; that serial inserts stay local under faults; and all that the third audit left out.

### Stalls after `setval`

The clients call `setval` up to about once in 2 s, and each call makes the next insert replace the table's serial record (S23).

| Build, with `-faults loss -rounds 5` | Transactions over 40 s | Commits of serial keys |
| --- | --- | --- |
| `302ecb3` | 58 | 85 |
| Reads of the record take no learned or retry lock. Before, all inserts learned to lock that global row exclusively (`TestInsertLearnsNoLockOnTheSerialRecord`) | 7 | 100 |
| A retried draw of an ended run does not replace the record again (`TestDrawFromBeforeSetvalStartsNoRun`) | 0 | 225 |
| Both, `2098fb1` | 0 | 282 |

The third row compared the run with the sequence's state. The final code compares generations, so that an older snapshot does not take a new run for ended.
A test of 40 clients in virtual time, without explicit keys or blocks, did not reproduce the stall, and was dropped.

**Open.** Seed 1 still stalled the table three times, during 5% loss, after a heal and with a lossy leader. Each stall ended about when a client abandoned an `INSERT` that had
not returned for 40 s. Other tables were not affected. The unconfirmed suspect is `MaybeStartRun`: every concurrent insert runs its own second transaction, with up to
100 attempts, and no deadlock detector knows that its caller waits for it. But a timeout of 4 s for all those attempts did not end the stalls, and was dropped.

### Documents

`demo --keep`, the SQL of the README and the tutorial, `local_only`, `region list` and `node status` worked. The demo passed its checks, missed its latency objective beside
another cluster, and said that the machine lacked CPU time. These were corrected:

- Pasted at once, the README's bounded-stale read returns no row.
- The tutorial omitted that a table's first insert needs every region.
- The changelog lacked two upgrade steps. It also promised `23505` to all blocks that race for a unique key, but 5 of 1,313 got `40P01` in the first run.

## Third audit

No run found a wrong answer or lost data. **Two bounds on durations are missed over TLS**; see the open findings.

### Method

`go run ./test/audit` is described in [testing.md](../../docs/testing.md#the-audit). 90 writers send 18 kinds of transaction, 90 readers four kinds,
and 50 probes insert rows without conflicts. Each region has one hot row at a time. The machine was shared, with a load average of 20 to 175 on 32 cores.

| Code | Arguments | Committed, reads included | Unknown outcomes | Result |
| --- | --- | --- | --- | --- |
| `3ee543d` † | One fault, `-locked-rows 1` | 43,968 | 23 | **2 transactions over 40 s; the cluster never reported health** |
| Between these two † | Seed 1 | 137,935 | 286 | **10 over 40 s** |
| `48f27e2` † | Seed 2, TLS | 122,725 | 253 | **2 over 40 s; global writes stalled for 5.0 s** after three kills in turn |
| `48f27e2` | Seed 1 | 166,915 | 620 | Passed |
| `f8d5ddb` | Seed 2, TLS | 162,965 | 581 | **One refusal 0.57 s late** |
| `3ee543d`, `-race` | Seed 3, three regions, `-writers 2` | 13,924 | 36 | **Ended early on a false `group_unavailable`** |
| `cda998c`, `-race` | The same | 56,536 | 192 | Passed |
| `70181e4` | `-locked-rows 1 -faults loss -rounds 5` | 40,331 | 40 | Passed |
| `70181e4` | Cuts over TLS ‡ | 112,230 | 483 | **3 refusals up to 0.76 s late; a stall of 3.56 s** |
| `80bc700` | Seed 1 | 172,168 | 557 | Passed |
| `80bc700` | Seed 2, TLS | 178,311 | 612 | Passed |
| `80bc700` | Cuts over TLS ‡ | 109,067 | 435 | **5 refusals up to 0.71 s late; stalls of 3.65 and 4.28 s** |
| `1bb00f7` | Seed 3 | 167,877 | 589 | Passed |

† The audit's own error: rows began at 2^60 - 1, where an update locks exclusively, so only its sales used escrow. Learned locks were the first
guess for the long waits, but a build without them was as slow. The audit now checks the lock mode before it starts, and the docs state the limit.
After the first run, products, accounts and carts were spread over 32 rows each. After the third, three machines die at once instead of within 2.7 s.
No check or bound was changed.

‡ `-seed 2 -faults cut-region,cut-primary-region,cut-link,kill-three -rounds 3 -- --tls`

These passed at both `3ee543d` and `80bc700`: `sim stress --sql-histories 20` (793 and 529 histories), `sim stress --checkout-rate 50` (11,238 and
7,280 orders), and 16 tests through SQL that were written for the defects of 0.2.0, three of them random for 45 s.

### Promises

| Promise | Check | Result |
| --- | --- | --- |
| Durability; at most once; atomicity, of savepoints too | Each acknowledged write is stored, each transaction wholly or not at all, and 15 nodes agree | Held |
| Errors are truthful, after a cancellation too | Nothing of a failed transaction is stored | Held |
| Strict serializability, with phantoms | No cycle of dependencies and real time among writers | Held |
| One serializable snapshot | No cycle with readers, bounded-stale and failed ones included; no uncommitted value | Held |
| No oversell or false "sold out"; keys are unique across regions | At most 10 sales of a row and one insert of a key, and no rejection before those began | Held |
| Freshness; no going back in time | A read has all writes acknowledged before its transaction, and all that an earlier read had | Held |
| Bounded staleness | The timestamp is within the bound, and the value is that of the timestamp to within E | Held |
| A cut-off region rejects writes | None across the cut, and none that starts inside it after 3 s | Held |
| Others stall for at most 3 s after a cut, a failed link or three dead machines, and 5 s for a slow leader | Each probe's time to its next commit, less its median | Held for regional rows. **Missed for global writes over TLS** |
| A refusal within `unavailable_timeout` | Probes, and queries of up to five subqueries, with 2 and 5 s | Held for queries. **Missed for writes over TLS** |
| Documented errors; recovery | No other SQLSTATE, crash or data race; no transaction of 40 s; no problem a minute after a fault | Held since `48f27e2`, but for † |

Not checked: rates and latencies; that reads stay in their region; power loss; older or corrupt disks and clocks past the bound, except by `sim stress`;
`direct_commit`; bulk writes and schema changes, except by the other runs above; backups; sequences, advisory locks, roles and limits; the deployment guide.

### Event loops and the log writer

Reading found one lost wake-up, below, and no reordering or acknowledgement before a sync. A temporary client mixed slow readers of 40 MB,
parameters of up to 8 MiB, pipelines of 3,000 statements, fragmented and failed `COPY`, cancellations, timeouts and disconnects in mid-message. It ran with TLS,
with `-race`, and with both during a SIGTERM. It found no wrong byte, hang or data race, and no lock or session was left.

### Fixed

- **An event loop slept past an expired timer.** A worker judged the alarm by a clock reading from before it took the mutex, while a replaced
  worker could take the alarm's event (`TestSleepEndsAfterAnotherWorkerTookTheAlarm`).
- **A forwarded statement's transit did not count against the timeout**: 5.68 s instead of 5 in virtual time
  (`TestUnavailableTimeoutCountsTheTransitOfAForwardedStatement`). That did not end the late refusals.
- A healthy cluster kept reporting the global group as unavailable. `1e3a2c8` fixed it independently.

### Open

The first two were fixed later ([global-failover.md](../design/global-failover.md#late-refusals-and-long-stalls-over-tls)).

- **Writes are refused 0.56 to 0.76 s after the timeout**, as a cut heals or the global leader fails. Two runs showed it at the same moments, so it is
  probably not the machine. By reading, a last attempt may start with less time left than a new TLS connection needs, and a fence gets 2 s of its own.
- **Global writes from sa-east stalled for 3.56 to 4.28 s** after the global leader was lost, over TLS. The machine's load may add to this.
- After three kills in turn, a global write with a timeout of 2 s committed after 5.3 s. The wait for dead nodes' read leases seems not to count.
- With cross-region exclusive locks on five hot rows, some of 90 writers waited for over 40 s. `pg_locks` showed younger local requests that passed
  them and then waited for other rows.
- At `80bc700`, seed 1, 38% of the blocks that raced for one cluster-wide unique key got `40P01`. Of the blocks that only read, 8% got `40001`, `40P01` or `53400`,
  and 0.5% of the checkouts of plain decrements got `53400`. They share their statements with transactions that need locks, which those statements probably learned.
- A draining node has closed its listener, so a cancel request must go through another node.

## Second audit

### Clocks

The audit began with a review of [the last changes to the clock](protocol-review.md#clock-bounds-and-global-failover). All three defects
occur with every clock inside the bound. The last two come from reading, and are reproduced by unit tests only.

| Defect | Fix |
| --- | --- |
| All clocks take an undetected step back, which no HLC follows. Reads missed 1 ms of commits in the restored test. | Every limit and wait uses E + 2E/25. Settling takes 4 ms longer, as do the remote reads of a region's slowest node. |
| After all clocks stepped far back, a node waited only for the timestamps that it had heard of. | It also waits for its uncertainty limit at the step. |
| A leader elected before its step forward was confirmed took its floor from the old time, while its predecessor had served at the new one. | It waits E after the confirmation. |

The other exceptions in [guarantees.md](../../docs/guarantees.md#detection-of-a-bad-clock) all need two clocks more than E apart.

### Method

All data is modelled as counters, and each write also inserts its id into a ledger, which gives the true outcome of every attempt. A hot row
has one bit field per escrow client, so a read shows whose updates it saw. About 190 connections record each statement, its rows and its times.
Before each run, the checker must reject 15 small histories that each break one promise.

- **Writes:** read-modify-write, `FOR UPDATE` and `RETURNING`, local, across regions, with `direct_commit` and on global rows; the same on hot
  rows beside escrow updates from five regions; a sale of 150 units every 15 s; a sliding window of inserts and deletes; a unique key contested by
  all regions; bulk `UPDATE`, and `DELETE` with `COPY`, of 30,000 rows beside small updates; range moves. One block in 20 is rolled back.
- **Reads:** by key, absent keys, forward, reverse and index scans, blocks, and bounds of 0.1, 1 and 5 s. Caches are 32 MiB.
- **Faults**, in seeded order: the regional and the global leader killed and paused; a wiped disk; an older disk while the only other current
  copy is paused; all nodes killed; the primary and another region cut off; one-way partitions; 5% loss; clock steps inside and past the bound;
  a drain; overload; a backup during a failover, which is then restored.

Data was in memory, and the machine was shared (load average 50 to 110 on 32 cores). A full run takes 312 s.

| Seed | Code | Commits | Reads | Unknown outcomes / of which committed | Result |
| --- | --- | --- | --- | --- | --- |
| 1, backup only | Before the fixes | 9,538 | 23,776 | 4 / 2 | **Deleted rows returned** |
| 1 | `9dd9caa` | 131,449 | 322,446 | 105 / 46 | No wrong answer; one false report of a late statement; no `53000` |
| 2 | `d3199da` | 93,504 | 193,832 | 107 / 43 | No wrong answer; **two statements past their timeout**; no `53000` |
| 3 | `3026bcf` | 79,672 | 194,148 | 115 / 45 | No violation; no `53000` |
| 4, overload only | `c4e2f71` | 11,573 | 28,312 | 11 / 6 | No violation; no `53000` |
| 4 | `c4e2f71` | 76,838 | 189,493 | 388 / 45 | Passed, with 1,248 refusals for overload |
| 5 | `27948c0` | 79,174 | 196,746 | 193 / 123 | **One transaction saw two snapshots**; one refusal 0.77 s after its timeout |
| 127 | `33779a3` | 80,154 | 198,008 | 233 / 76 | Passed |
| 128 | `33779a3` | 77,373 | 194,394 | 191 / 48 | No wrong answer; one read succeeded 0.56 s after its timeout |
| 5 | `a0c4eb5` | 78,907 | 200,038 | 236 / 121 | Passed |
| 6 | `a0c4eb5` | 79,300 | 200,519 | 103 / 44 | No violation; no `53000` |
| 5 | `ad512e2` | 78,123 | 196,085 | 205 / 49 | Passed |
| 6 | `ad512e2` | 76,439 | 194,673 | 280 / 199 | No wrong answer; one read succeeded 0.55 s after its timeout |
| 5 | `08f2c6f` | 78,684 | 200,250 | 499 / 43 | No wrong answer; one refusal 0.57 s after its timeout |
| 6 | `08f2c6f` | 77,552 | 198,072 | 177 / 49 | Passed |
| 7 | `fed63fb` | 81,505 | 202,574 | 530 / 442 | No wrong answer; one refusal 0.50 s after its timeout |

The runs from `33779a3` to `08f2c6f` each had a machine of 8 cores. Every late statement had several subqueries, whose own time does not count
against the timeout. The check allows 0.5 s, and was not changed.

In the full runs, a cut-off region committed for at most 2.2 s, and local inserts elsewhere paused for at most 0.4 s.

### Promises

| Promise | Check |
| --- | --- |
| Durability; truthful errors; at most once | Acknowledged ids are in the ledger once, failed ones (`53000` included) are not, and all 15 nodes end with matching counters |
| Strict serializability | No two commits replace one value, and the writers' dependencies have no cycle with real time |
| Serializable snapshots; atomic bulk writes | No cycle among writers and readers, bounded-stale ones included; all rows of a bulk write agree |
| No oversell or false sold-out | At most 150 commits; "0 rows" is a read of 150 |
| Freshness; no going back in time | A read, in a failed transaction too, lies between the writes acknowledged before it and those begun before its end, and is not below an earlier read |
| Bounded staleness | The timestamp is within the bound, and the value agrees with it to within E |
| A cut-off region rejects writes | None from outside is acknowledged, and none from inside after 3 s |
| The other regions keep committing | Gaps between their local commits are at most 3 s, and global tables take writes |
| Unique keys hold across regions | One commit per value |
| `unavailable_timeout` | The duration of each small statement that waits for no lock, with timeouts of 2 and 5 s |
| A backup is one fresh snapshot | The restored cluster is checked as one default read that ran during the backup |
| Documented errors; recovery | No other SQLSTATE, no statement over 40 s, no crash; every node answers at the end |

The checks of the gaps and of the timeout allow 0.5 s for scheduling.

### Findings

- **Rows of a bulk `DELETE` came back**, in reads and in a backup, and a transaction then wrote on them. The rewrite's table was built with the
  options of Pebble's last level, where deletions are marked obsolete and readers skip them. A compaction ended that, but pages cached meanwhile
  kept the rows. `TestS15IngestedDeletionsHideFlushedRows` covers it.
- **A transaction read a row, and its `DELETE` then found none.** Another had deleted the row as its range began to move. The new owner had
  no version of it, so a locking read or an escrow update did not move the snapshot, and earlier reads were not checked. Both now report the
  start of the move as a possible change (`TestS4LockAfterMoveNoticesEarlierDeletion`).
- **`58R01` came late** in two cases, in virtual time after 7.8 and 8.1 s instead of 5. A global leader that was cut off held a commit for about 3 s
  before it stepped down, which counted as a lock wait. A read that waited for a direct commit in doubt, and succeeded, left the whole
  timeout to the statement's next read. Both waits now count, and that leader steps down once most voters are unreachable.
- Seed 5's late refusal made three other reads, on a node that was still starting, before the one that failed. The guarantees count such
  reads as work if each takes under 0.5 s + E, which the record cannot show. Neither the system nor the check was changed.
- One report was the checker's error: after `40001`, a block of reads takes locks, and lock waits do not count. The timed blocks are now `READ ONLY`.
- 1,000 waiting clients drew no `53000` from a node that background work had raised to 6 processors, since the quota grows with those. The audit uses 3,500.
  That sudden overload also gave 274 `40003` and 210 `58R01` in 7,152 attempts with seed 4. They were truthful. Not changed.

### Not checked

Rates and latency objectives; that reads stay in their region; power loss, since `kill` keeps unsynced writes; gradual drift; schema changes
and decommissioning under faults; sequences, advisory locks and roles; limits, TLS and the deployment guide; the examples.

## First audit

It ran on 12 cores of a shared machine.

### Method

The auditor wrote its own client and checker, which share no code with `internal/tools/workload` and are not in the repository. Every row
is a counter, and every small write also inserts its unique id into a ledger, so the final ledger gives the true outcome of each attempt.
The client offered about 120 writes and 300 reads a second to random nodes, and recorded each one's start, end and result. The writes were
escrow updates, read-modify-write transactions, shipped statements, two-region transactions and updates of single columns of global rows.

| Run | Faults | Seconds | Commits | Reads | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | Sale, bulk, primary region cut off, leaders paused | 103 | 8,482 | 33,115 | 0 |
| 2 | Leader wiped, clock steps, 3% loss with a one-way partition, all nodes killed, sale | 69 | 5,742 | 20,621 | 0 |
| 3 | Range moves with a restart, sale, bulk, clock steps, primary region cut off | 136 | 11,341 | 43,524 | 0 |
| 4 | Sale, bulk | 80 | 6,695 | 26,123 | 0 |
| 5, after the fixes below | Sale, bulk, leaders paused, leader wiped, all nodes killed | 84 | 6,773 | 26,935 | 0 |

"Sale" sells 200 units while the home leader is killed and a buying region is cut off. "Bulk" updates 100,000 global rows, with a
rollback and with the global leader killed. As a control, bounded-stale reads were recorded as default reads; the checker reported 25
violations in 8 s.

### Promises

| Promise | How checked | Result |
| --- | --- | --- |
| Durability | Each acknowledged id is in the ledger, and the counters in every region agree with it | Held |
| Truthful errors | No failed id is in the ledger, and none is there twice | Held; 79 of 403 unknown outcomes had committed |
| No oversell or false sold-out | Units in the ledger; "0 rows" only after 200 committed attempts had begun | Exactly 200 in each of five sales |
| Freshness in every region | A read lies between the writes acknowledged before it and those begun before its end | Held |
| No going back in time | No default read is below one that ended before it, on any node | Held |
| Staleness bound | Bounds of 0.1, 1 and 5 s: the timestamp is within the bound, and the value agrees with it to within 50 ms | Held; runs 1 and 2 allowed the timestamp 20 ms of clock skew, the others none |
| No commit on stale data | In psql: a stale read, a concurrent change, then a write | `40001` |
| Atomicity | Rows that change together, in two regions or with a global row, are equal in every read | Held |
| Atomic bulk update | The first, last and a random row are equal and fresh in every read | Held in 4 rollbacks, 6 kills during the commit (5 gave `40001`, 1 committed) and 3 kills just after it |
| A region that is cut off rejects writes | None is acknowledged from outside, nor from inside after 3 s | Held; local commits stopped after about 2.6 s |
| The other regions keep committing | Gaps between their local commits | None above 1.5 s |
| Strict serializability | No lost update. For cycles, the project's checker: `sim stress --duration 200s --checkout-rate 50`, before the second fix | Passed, with 16,353 read-write transactions and 9,387 orders |
| Reads stay in the region | `EXPLAIN ANALYZE` in psql and in `demo` | 628 of 628 sampled reads |
| `58R01` within `unavailable_timeout` | Timed statements sent just after a cut | **Failed** at 6.1 s; 5.06 s after the fixes, with psql's start |
| Examples | `demo`, `start --single-node`, `node status`, `backup`, `restore`, and the SQL of the README and of the schema, session and monitoring pages | One named a column that its table lacks; corrected |

### Findings

- A request that may wait for a lock started its timeout only once the transport had detected the failure. The first fix covered
  exclusive locks; timing it again on real processes showed that escrow requests still took 5.9 s.
  `TestFailureDetectionCountsAgainstTheUnavailableTimeout` covers both. The guarantees now say what the timeout does not count.
- An update that joins one hot row twice, first with a false guard, gave 81 `40P01` errors in run 3's sale, and the same join
  without the duplicate gave none. The errors were truthful. Not changed.
- `demo` passed its checks but missed its latency objective on the busy machine, and said that the machine lacked CPU time.

Reading found no defect in duplicated requests, the latch, the history hash table, patches, outcome pages, commit pacing, the order of
resumed waiters, pooled read calls, write coalescing, the outlier clock rule or escrow with joins. Patches were also tried in SQL, before and
after a fold, with NULLs, added columns with defaults, savepoints, a covering index and 130 columns.

### Not checked

Peak rates and latency objectives; power loss, since the simulator's `kill` keeps unsynced writes; gradual clock drift; TLS and the
deployment guide; the example service.
