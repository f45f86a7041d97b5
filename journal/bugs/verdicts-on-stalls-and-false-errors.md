# Verdicts on the stalls, crashes and false errors of 0.4.0

A model went through the claims that the journal and a code review had left open. "Run" means once, on nine real processes in three regions that shared three cores of a loaded machine, unless the row says otherwise.
A verdict that only links an entry comes from that entry, and was not run again. **Not reached** means that this review has no evidence, and found none in a newer entry.
Lost data and wrong answers have [their own verdicts](verdicts-on-suspicions.md), as do [access and secrets](../measurements/access-verdicts.md).

| Area | Claim | Verdict | Evidence |
| --- | --- | --- | --- |
| Disks | A recovery's temporary copies can fill a survivor's disk | [Fixed](replay-fills-disk.md) | Shown in virtual time |
| Disks | A flush of a bulk transaction fills the disk of a voter that missed its commit | Tried, not reproduced | Three runs on three nodes with a load of 300 MiB, and a file that left the voter 200 or 350 MiB. None exited, though one had 14 MiB left. All destroyed their replica; two then found no space for a snapshot beside their log |
| Disks | A refused `COPY` keeps its space for a minute | [Fixed in part](refused-load-keeps-disk-space.md) | Level 0 remains |
| Disks | A nearly full voter misjudges its backlog, or repeats a compaction that never fits | Not reached | |
| Disks | A nearly full global non-voter answers no read after a crash | Not reached | |
| Disks | One full voter stops the inserts of its groups, and any full node those of global tables | Not reached | Documented |
| Disks | A large restore leaves too many small files | Not reached | |
| Disks | An archive during an outage, or a stalled replica's pins, make disks grow | Not reached | |
| Disks | Each dropped database, and each table lock that missed a node, leaves rows behind | Not reached | |
| Disks | No test fills a cluster's witness quota | Not reached | |
| Disks | A dropped table's space returns only after five minutes | Not reached | Documented |
| Disks | Writes stalled for 1 s on a store of 22 GB | Not reached | |
| Crashes | A failed assertion in a statement stops its node | [Fixed](../design/panic-boundaries.md) for panics of reads, jobs and [helper goroutines](goroutines-without-boundary.md) | A violated invariant still stops it, by design |
| Crashes | Invalid UTF-8 in a job's error stops each node that resumes the job | Fixed earlier, from reading | `encodeError` sanitizes every text field |
| Memory | Resident memory exceeds `GOMEMLIMIT` or `--cache-size` | Fixed for [accumulated state](accumulated-memory-was-unbounded.md), [wide rows](wide-rows-exhaust-voters.md), [long keys](long-keys-fill-bulk-commit.md) and [small followers](leader-ignores-smaller-follower.md) | The original rewrite and restore were not repeated |
| Memory | Statements that reach the limit together all fail; a large hash join fails; a restarted node lacks statistics | Not reached | Documented |
| Overload | Logins bypass admission control | [Fixed](storm-of-logins.md) | Parse, `COPY`, `DECLARE` and DDL were not reached |
| Overload | Nothing is refused for a distant leader or a saturated disk; a sudden overload gives `40003` and `58R01` | [Fixed in part](distant-leader-gets-unlimited-work.md), [with corrections](windows-waste-capacity.md) | [The results](../design/admission-control.md#results) list the misses |
| Overload | Nodes refused work on partly idle machines | [One cause is fixed](slow-node-throttles-region.md) | |
| Overload | One busy group stops the proposals and flushes of its node | [Fixed](busy-group-stops-node.md) | |
| Overload | An undecided prepare stops its group's flush | [Analysed, open](../measurements/backlog.md#examined-and-not-fixed) | Not reproduced |
| Overload | Collapses seen once: repricings, learned locks, added nodes, a sale at half its rate, a benchmark that fell behind, trials that ended after 1 s | Not reached | |
| Overload | Follower reads saved no CPU time | Not reached | Speed only |
| Leaders | A large load of global rows changes the global leader | [Fixed](global-bulk-write-stops-reads.md) | Voters with a low packet capacity were not reached |
| Leaders | A slow leader does not hand over to a voter that is held down | [Fixed](slow-node-takes-leadership-back.md) | The single misses of the slow-leader scenarios were not reached |
| Leaders | A heal on 300 nodes stalls another region; two seeds had late cross-region commits or no global majority | Not reached | |
| Leaders | A group without a leader stops its region's cross-region commits | Not reached | A [known issue](../../docs/known-issues.md) |
| Leaders | A group stays down after one loss and one unclean reboot | [No fix is possible](earlier-stalls-and-failures.md) | |
| Leaders | A node that missed much of the global log refuses reads until it has copied it; a recovery copies 1.5 MB a second | Not reached | |
| Leaders | A parallel call misses a leader change; a disk read delays its connection | Not reached | |
| Leaders | A wait for a dead region's read leases keeps regional locks; reads under a cut miss their locality | Not reached | |
| Leaders | Raft's warnings are logged at debug level, and an append is reported before its sync | Not changed, from reading | The library has no fatal call, and its three errors concern read modes that are unused. The early report is deliberate |
| Clocks | Fast clocks confirm each other after a restart in a cut-off region; a jumping time source stops all its nodes | Not reached | [A related start](joint-start-confirms-wrong-clocks.md) is fixed |
| Locks | A dead node's advisory or table lock lasts 45 s, which probably also delayed a `REFRESH` | Reproduced, no fix tried | Run: 44.8 s for an advisory lock. That is its lease, which lets a holder outlast an outage of the global log |
| Locks | An open block that read `pg_catalog` and ran DDL blocks all DDL | Reproduced, no fix tried | Run: `statement_timeout` and `lock_timeout` end the wait on time |
| Locks | While a table is locked, a stalled global log delays other statements | Tried, not reproduced | Run with pauses of 250 ms in the two other regions: the slowest local update took 24 ms, and 27 ms without the lock. In earlier runs, pauses of 1.5 s delayed it without a lock too |
| Locks | A query of very many tried advisory locks gets `40001` | Tried, not reproduced | Three runs of two competing queries, each with 40,000 calls on 900 locks. With another column in the query each lock takes its own commit, and it hit its timeout of 30 s |
| Locks | A row lock is lost at a planned change of leader | Reproduced, no fix tried | Run: `40001` after an orderly restart. The locks would have to move with the leadership |
| Locks | A deferred hold deadlocks although lines are sorted | [Fixed in part](deferred-hold-deadlock.md) | |
| Locks | Retries starve, or a deadlock's victim closes the same cycle | [Fixed](hot-row-refused-every-retry.md) for refusals on a hot row | The other forms were not reached |
| Locks | `53400` for a pipelined block or a session's own row, and once in an escrow test; `40001` for a deferred hold near sell-out | Not reached | |
| Locks | `40P01` instead of `23505` after a late withdrawal | Not reached | See [its entry](unique-race-false-deadlock.md) |
| Locks | A reservation during a range move freezes writers; serial inserts stalled beside `setval` | Not reached | |
| Locks | A seed left prepares and lock owners after its clients ended | Tried, not reproduced | Seed 8022 passed once in the simulation, with `-duration 2m -checkout-rate 10` |
| Timeouts | Waits that `unavailable_timeout` did not count, and late refusals | Fixed for [internal transactions](internal-transactions-ignore-timeout.md) and [global writes](global-write-outlasts-timeout.md) | The others were not reached |
| Timeouts | Parsing and one large comparison ignore a cancellation | Reproduced, no fix tried | Run, with a timeout of 0.1 s: 2.4 s for 400,000 literals, and 0.7 s for arrays of 4 million elements |
| Timeouts | Tests allow more than the promised bounds | Not reached | See [the weakened checks](weakened-checks.md) |
| Regions | An interrupted drop of a region that never opened hangs | [Fixed earlier](drop-of-unopened-region-hangs.md) | `TestInterruptedDropOfANeverOpenedRegionResumes`. The waits of a decommission were not reached |
| Regions | A node's first `nextval` waits for the WAN | Reproduced, no fix tried | Run: 394 ms. Reserving for idle nodes would put gaps into one client's consecutive values, to save one commit for each node and sequence |
| Regions | The first serial insert after an import, or after `ALTER TABLE` has added the index, needs every region | Reproduced, no fix tried | Both were run. [Once the cut has begun no fix is possible](first-serial-insert-needs-every-region.md). One serial insert before it ends the exposure |
| Regions | During a change of `home_region`, local writes need the new home | Reproduced, no fix tried | Run. [It needs another backfill](locality-change-makes-writes-remote.md) |
| Regions | Bounded-stale reads of a cut-off region fail after all other nodes have restarted | Reproduced, no fix tried | Run. [It needs durable pins](restart-in-cut-ends-stale-reads.md). The other failures of such reads were not reached |
| Backups | A client's `COPY` of a backup fails if every replica restarts | Reproduced, no fix tried | Run on four nodes. It needs durable pins too. Early pauses and interrupted moves were not reached |
| Upgrades | Writes wait for the repair of a unique expression index; a stored view that a later release rejects fails | Not reached | A new view with `strpos(bytea, bytea)` gets `42883`, so such a dump still cannot be restored |
| SQL | A view column of over 32 operations fails despite an outer `CASE` | [Fixed](view-columns-evaluated-eagerly.md) up to 512 | Run before and after. Under grouping sets it was reproduced, and remains |
| SQL | `ADD COLUMN` breaks a view with `(t).*` or a join's column aliases | Tried, not reproduced | Run: one view of each kind still answered. Their dumps were not checked |
| SQL | A block that only reads gets `40001` | Reproduced, no fix tried | Run: it read `pg_class`, another session created a table, and it took a table lock. The forms with uncertain rows were not reached |
| SQL | `40003` instead of a definite result | Tried, not reproduced for `EXPLAIN ANALYZE` | Run with a literal of 3 MB, without memory pressure. The documented forms were not reached |
| SQL | An upsert that reads a `WITH` update of its table gets `21000` | No bug | Run. [PostgreSQL specifies no result](upsert-fed-by-update-fails.md) |
| SQL | A `DELETE` gets `23503` in another order of ancestors | [No bug](verdicts-on-suspicions.md) | |
| SQL | `DROP DATABASE (FORCE)` got `58R01` without a fault | Tried, not reproduced | Run with 45 tables and nine sessions, but no restore: 1.4 s |
| SQL | A query of `regionsql.ranges` exceeds 5 s beside a rewrite | Tried, not reproduced | Run without a move: the slowest of 39 took 0.7 s. 300 nodes were not tried |
| SQL | `oids = false`, predefined roles and absent columns fail as mistakes | [Fixed](valid-statements-fail-as-mistakes.md) | |
| Protocol | A procedure cannot commit in a pipeline | [Fixed earlier](procedure-commits-in-pipeline.md) | The original script passes |
| Protocol | `Execute` waits for the next message; a half-closed socket counts as lost | Not reached | [Analysed earlier](protocol-and-grammar-mismatches.md) |
| Protocol | `0A000` for an unnamed statement in a pipeline beside `ADD COLUMN`; `leader_routing` closes a busy connection | Not reached | |
| Protocol | A crash of any node disconnects every listener | Not reached | Documented. [An orderly restart no longer does](restart-disconnects-listener.md) |
| Tools | `kill-three-nodes` reports success before its fault | [Fixed](scenario-succeeds-before-its-fault.md) | |
| Tools | Two seeds had wrong stock, and one history saw half of a commit | [Not reproduced, and not explained](verdicts-on-suspicions.md) | |
