# Verdicts on the suspected losses and wrong answers of 0.4.0

A model collected these from the journal's remainders and from the leads of the models that tested 0.4.0. Other models then built the interleavings, in virtual time
unless a row says otherwise. Comparisons with PostgreSQL 15 used one real node. "Not reproduced" clears only the case that the row describes.

## Recoveries

| Suspicion | Verdict | Evidence or test |
| --- | --- | --- |
| A surviving group commits on a lost group's answer from before the fence, so a commit is kept in part | [Fixed](query-answer-outlives-fence.md) | `TestS20SurvivorIgnoresAnAnswerFromBeforeAFence`. The variant with a paused node relies on the query's timeout, and has no test |
| A recovery commits an aborted transaction from a surviving voter's log | [Fixed](recovery-commits-refused-transaction.md) if the entry's leader survives. Otherwise it has no fix | `TestS20RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted`; the expected failure `TestRecoveryFromAFollowerStillGivesARefusedCommit` |
| A recovery omits the end of a survivor's log, with an acknowledged commit, if a later leader is known | No bug: the commit lies above the printed timestamp | The other choice is the bug of the previous row. `TestS20VoterOfAnEarlierTermKeepsItsUncommittedEntriesOut`. One attempt to lose such a commit kept it, since no survivor knew of the later leader |
| A recovery uses a copy that lacks up to 10 s, while a current one is only unreachable | [Fixed](recovery-ignores-reported-entries.md) below the region's frontier. Later entries are the accepted loss | `TestS20OutdatedSourceIsNotUsedWhileACurrentCopyIsUnreachable` |
| A second loss of a region just after its recovery loses old rows, if the new standbys lag | No bug if the region enforces a loss. [Fixed](second-loss-after-recovery.md) otherwise, unless the nodes for the new copies are down, where the command warns | With the export stopped, the first recovery fails and deletes nothing. `TestS20OldCopiesOutlastAStalledExportOfARegionThatEnforcesNoLoss` |
| A recovery that is begun on an excluded node makes it a member | [Fixed](excluded-node-rejoins-by-later-fence.md). A node without lost entries rejoins, and its groups lost commits until they were fenced | `TestS21LaterFenceRevivesNoLostEntryOfAnExcludedNode`, `TestS21ExcludedNodeWithALaterFenceLosesNoCommit` |
| `region recover global` on one isolated node splits a running cluster | Confirmed earlier, and open | It is the split of [the known issues](../../docs/known-issues.md). Naming each unreachable voter would add a confirmation, and prevent no split |
| Statements during a global recovery misread the rows of lost schema changes, or use an index that lacks rows | [Fixed](unfinished-global-recovery-misreads.md) | `TestS21UnfinishedGlobalRecoveryMisreadsNoRowOfALostSchema` |
| A schema change during a global recovery reuses a lost identifier, and shows the lost column's data | [Fixed](unfinished-global-recovery-misreads.md) | The same test. The skip of 2^20 OIDs is still an estimate |
| A refused plan describes an intact voter as lacking moved rows | [Fixed](plan-ignores-unapplied-move.md). Only the first plan was wrong | `TestS20OlderBackupDoesNotReplaceTheMovedRowsOfARestartedVoter` |
| After partial transactions a sequence is behind the kept rows | [Fixed](sequence-behind-kept-rows.md) for the sequence of a column. Open for draws before the check, other sequences, and values beyond half of the remaining range | `TestS21RecoveryAdvancesASequenceThatIsBehindItsKeptRows`, `TestS21RecoveryAdvancesTheSequencesOfDefaultsAndOfParentTables` |
| Between a loss and the end of its recovery, a serial insert repeats a key | Confirmed, as a result of partial transactions. No bug after a recovery of only the global group: the insert needs the lost regions | The key had been deleted when it was drawn, and an older backup brought its row back. The recovery listed the duplicate. `TestS21NoValueRepeatsInDrawsThatSpanAGlobalRecovery` |
| During a global recovery, a bounded-stale query of a sequence returns the position from before the skip | No bug: it is the state at that snapshot, and [documented](../../docs/regions.md). Draws that span the recovery repeat no value | `TestS21SequencesAreUnavailableUntilTheyHaveSkippedLostValues`, `TestS21NoValueRepeatsInDrawsThatSpanAGlobalRecovery` |
| A gateway that pauses just before its reply acknowledges a commit that a recovery has discarded | Not reproduced. [It equals a slow network to the client](paused-gateway-acknowledges-aborted-commits.md), and so concerns only commits in the accepted loss | In two runs on real processes, a gateway with 16 writers was paused across a recovery. It then acknowledged 12 commits, 6 of them region-durable, and all were kept. 17 others got `40003` |
| A recovery tries no other witness after undetected damage | [Fixed](missing-witness-file.md) | `TestRecoveryReadsDamagedEntriesFromAnotherWitness` |
| After a recovery an unread slot still shows `reserved` | [Fixed](unread-slot-outlives-recovery.md) | `TestRecoveryInvalidatesAnUnreadSlotOfItsRegion` |
| A region's loss discards its local commits after the printed time | No bug: the meaning of `commit_durability = 'zone'` | `TestS20LocalCommitAboveTheRecoveryTimestampIsDiscardedAndGlobalCommitIsKept` |
| `--accept-partial-transactions` keeps transactions in part, and cannot list them all | Confirmed and documented: no surviving disk has the rest | `TestS20LostGroupThatLacksACommitOfASurvivorIsRefused`, `TestRecoveryUsesCopiesAndBackupAndListsViolations` |
| Such a recovery lacks the rows that an `ALTER TABLE` rewrote after its source's timestamp | Confirmed and documented. It is refused without that flag | `TestS20RewriteThatWasNotExportedIsRefused` |
| It keeps rows whose enum label a global recovery has lost | Confirmed and documented. The rows are listed | `TestS21RowsOfLostSchemaChangesGiveNoWrongAnswer` |
| It keeps values that exceed their type or differ from their expression, after a lost schema change | Confirmed and documented. The rows are listed | `TestS21RecoveryListsTheValuesOfALostWidening`, `TestS21RecoveryListsTheRowsOfALostDropExpression` |
| A recovery from a backup refills a later column with other values, and two regions' recoveries can use one out-of-range value of a sequence | The first is confirmed and documented: the output names the columns. The second is [fixed](repeated-fills-repeat-sequence-values.md) | `TestS20RecoveryFillsAColumnThatTheBackupLacks`. Two regions both used 0, -1 and -2, and the second recovery listed the three duplicates in a unique index |
| A global recovery loses cross-region and bulk commits of surviving regions | Not reproduced. A commit that no survivor has is lost as a whole, as documented | `TestS21GlobalRecoveryKeepsABulkCommitOfASurvivorWholeOrNotAtAll` loses the other regions at six steps of a bulk commit. In another run all nodes crashed just after a cross-region commit, which was kept whole |
| An archive cannot restore the period around a recovery, and can hold commits that a global recovery lost | Confirmed and documented: a recovery starts a new chain, and both chains restore exactly | `TestRecoveryStartsANewChain` |

## Disks, archives and expiry

| Suspicion | Verdict | Evidence or test |
| --- | --- | --- |
| A damaged manifest is read as a shorter one, so a node serves from an older store | [Fixed](damaged-manifest-revives-rows.md) | `TestS12EachDamageOfTheStoreIsCorruptionOrChangesNoRow` |
| An extra byte disables the damage check of another file than the log's end record | No bug | `TestOnlyCopyWithAnyDamagedFileKeepsItsRowsOrStopsUnchanged` extends each kind of file by a byte |
| An older disk that restarts over 64 times passes its observers, and loses commits | No bug: it still waits for the other voters' logs | `TestS12OlderDiskElectsNoLeaderAfterManyRestarts` |
| A copied directory that starts while its original is down takes over the node | No bug. [It equals a move](duplicate-node.md), with the checks of an older disk | On real processes, an older copy and the voter that lacked two commits served nothing. With the third voter, all rows returned. The original then refused to start |
| A single node without its `wal` directory answers nothing and logs no error | [Fixed](missing-log-directory.md) | `TestOnlyCopyWithAnyDamagedFileKeepsItsRowsOrStopsUnchanged` |
| The files of sorts and feeds have no checksums | [Fixed](damaged-temporary-file-is-committed.md) | `TestTemporaryFileReturnsWhatWasWrittenOrAnError`. Feeds use the same file, and have no test of their own |
| Direct writes to an attached partition of a region-durable table do not wait | [Fixed](copy-ignores-partition-durability.md) | `TestEveryWriteOfARegionDurablePartitionWaits` |
| A new group keeps a dead node as its only standby | [Fixed](new-group-keeps-dead-standby.md) | `TestNewGroupKeepsNoDeadStandby` |
| A delayed write reverts an archive's index | [Fixed](backups-share-a-location.md), from reading | `objectstoretest.CheckConditionalWrites` tests the conditional write, not the interleaving |
| An isolated copy of a cluster writes into the original's archive | [Fixed](backups-share-a-location.md) so that no chain mixes their commits. From reading, two running copies still end each other's chains | `TestArchiveStartsANewChainAfterAnOlderCopyOfTheCluster` |
| Expiry forgets a pause after an attachment or a restore, and a dump loses a partition's own `ttl` | Fixed: [the pause](expiry-forgets-its-pause.md), [the dump](partition-loses-own-ttl.md) | The tests of those entries |
| A slot and an index keep a dropped region | [Fixed](dropped-region-outlives-its-drop.md) | The tests of that entry |
| An archive adds empty chains during a recovery, and hides a failing base backup | [Fixed](archive-status-hides-its-state.md) | The tests of that entry |
| A restore continues across a recovery of the global group | [Fixed](restore-outlives-global-recovery.md) | `TestRestoreFailsIfTheGlobalGroupIsRecovered` |
| A clock step makes rows expire early | [Fixed](expiry-runs-by-other-rules.md), from reading | No test. The cutoff is the snapshot's timestamp |
| `restore --table` loads stale index entries if a function that a quoted body calls has changed | [Fixed](index-outlives-its-expression.md) | `TestTableIsNotRestoredWithAnotherDefaultOrCallee` |
| Pebble panics on a batch of 4 GiB | [Fixed](wide-rows-exhaust-voters.md) by bounding the batches | `TestSmallChangesOfWideRowsAreStoredInBoundedParts`, with smaller sizes |

## Transactions and clocks

| Suspicion | Verdict | Evidence or test |
| --- | --- | --- |
| In the simulation's seeds 30088 and 110024, stock did not match the orders | Not reproduced, and not explained | Each passed once with 50 checkouts a second. The old checker [could produce both reports](../measurements/fault-simulation.md) |
| One SQL history saw half of a commit after the global leader was killed | Not reproduced, and not explained | `TestSQLHistories` with only `kill` checked 7,173 histories in 8 seeds without a violation. With the fix 623dbf5 removed, it checked 3,361 in 16 seeds, also without one. So these runs cannot find that bug, and the link to it remains inferred |
| A cursor returns a row that a leader with a slower clock committed just after `DECLARE` | Already fixed for cursors. [Fixed](portal-sees-later-commit.md) for portals with a row limit | `TestSuspendedQueryExcludesALaterCommitOfASlowerClock` |
| A restart that a worker of `Apply` drops mixes two snapshots, and its error completes a shared `WITH` query | Fixed: [the restart](dropped-restart-loses-writes.md), [the error](shared-query-error-was-dropped.md) | `TestErrorOfASharedQueryOutlastsTheSubqueryThatMetIt`, and the tests of the first entry |
| A range move hides a change from a read-only block, or a deletion before the row's first copy | [Fixed](move-hides-change-from-scan.md) | `TestS30MoveKeepsTheDeletionsThatPrecedeItsCopy`, and the tests of that entry |
| A read at the commit fails if its write makes the transaction bulk | [Fixed](returning-at-commit-in-bulk-transaction.md) | `TestUpdateThatReadsAtItsCommitNeverMakesItsTransactionBulk` |
| A procedure that has committed a part returns `58R01` | [Fixed](procedure-commits-in-pipeline.md) | `TestUnreachableRegionEndsARoutine` |
| A `FOR UPDATE` cursor returns a row that its transaction updated to the same values | Confirmed, and a [documented difference](../../docs/sessions.md#cursors) | The row came back with its current values |
| Another session's escrow update changes a row under such a cursor | No bug, also for a join above a locking subquery | An update from another region waited and got `55P03`, and the cursor returned the row. Under a join, the cursor skipped the row that its transaction had updated, as PostgreSQL did |
| `SKIP LOCKED` skips a row whose holder has ended | Confirmed, and within its documented incomplete view. So is a surplus lock after a restart | It skipped the row just after a distant client's `ROLLBACK` had returned. After waiting for a row that then no longer matched, `LIMIT 1 FOR UPDATE` left the same rows locked as in PostgreSQL. If only its order changed, the row stayed locked without being returned |
| Span locks and an escrow hold outlast `lock_timeout` and `ROLLBACK TO` | Not reproduced. They would delay others, as the row locks do that `ROLLBACK TO` keeps | On one real node, after a timed-out scan and a timed-out escrow update, the other session's inserts and updates succeeded as in PostgreSQL. A third attempt, which locks spans in advance, was not forced |
| A listener is not disconnected for the lost notifications of a node that it never reached | No bug: it is, once that node returns. From reading, also once it leaves, but not before | `TestListenerLearnsOfLostNotifications` |
| A drifting clock serves stale reads until it is detected, or for good without a majority | Confirmed earlier, and open | The expected failure `TestDriftOfARegionStillGivesAStaleRead`. [A start](joint-start-confirms-wrong-clocks.md) had a worse form, which is fixed |
| A clock that is wrong through an asymmetric path to its time source gets only a warning | Confirmed. It is the drift of a region, and open. [The daemon reports the same for a distant source](../design/clock-error-bound.md#checked-by-a-second-model) | The expected failure `TestDriftOfARegionStillGivesAStaleRead`, with a bound of 90 ms |
| A neighbour over E behind an unmeasured distant clock makes a healthy gateway stale | No bug on symmetric paths: a measured peer reports its neighbours' clocks. An asymmetric path hides such a breach of the bound, as it hides drift | `TestS2SlowNeighbourHidesNoCommitOfAnUnmeasuredFastClock` |
| The clock quorum counts peers that do not serve | [Fixed](restarted-quorum-outvotes-serving-clock.md): it gave stale reads | `TestS2RestartedQuorumYieldsToTheOnlyServingClock` |
| Large remote reads fill a reply queue, which closes the connection and gives `58R01` | [Fixed](progress-counted-as-unavailability.md) for `58R01`. No connection closes: a large reply is refused and repeated | On six processes, 120 of 150 clients that read rows of 4 MB from another region got `58R01`, while their replies waited for the link. Not counting the refusals as waits left 108. `TestRepliesThatWaitForTheLinkCauseNoRefusal` has the fix |
| Bulk commits with keys of 4 KB cause an election, and get `54000` at 130 MB | [Fixed](long-keys-fill-bulk-commit.md). Both repeated on real processes | `TestRunListsAFractionOfItsKeys` |
| The foreign key check of a `DELETE` stops the inserts of the scanned table for seconds | Already fixed: [the key is the filter of that scan](../../docs/contention.md#scans) | On one real node with 600,000 children and no index, three deletions took 0.26 to 0.82 s. The slowest insert took 143 ms meanwhile, and 152 ms before |

## Differences from PostgreSQL

| Suspicion | Verdict | Evidence or test |
| --- | --- | --- |
| `DROP SEQUENCE` ignores a domain's default, and `ALTER DOMAIN` makes rows undeletable under an index on a cast | [Fixed](index-outlives-its-expression.md) | `sequence_dependencies.sql` and `stored_results.sql` |
| `pg_listening_channels()` is empty in a forwarded write | [Fixed](forwarded-write-has-foreign-state.md) | `TestForwardedWriteHasTheStateOfItsOwnConnection` |
| Random literals of dates and intervals differ | Confirmed and open for one malformed timestamp | Seed 17000 with `-only 'literal$'` has 4 differences in 400,000 calls, down from 18. In three, PostgreSQL's interval overflows. `'2023-366 -infinity T 7:8:9.5'` is `-infinity` only there |
| Text search classifies 97 code points differently | Confirmed, and a [documented difference](../../docs/search.md). Documents and queries agree with each other, and a change would invalidate stored vectors | Inside a word, 94 of the code points below U+D800 differ: 84 that Unicode 14 leaves unassigned, and 10 spacing marks |
| A cursor's sort, aggregate or hash table uses the `TimeZone` of an earlier `FETCH` | No bug: in PostgreSQL too, the plan decides which `FETCH` computes a row | Of nine cursors, five agreed. In the other four, only PostgreSQL used the earlier zone |
| Two mutations of one row in a statement store another value; 35 of 27,950 random transactions differed | No bug: [PostgreSQL's own result depends on its plan](inventory-of-remaining-cases.md#checked-by-a-second-model) | Four such statements agreed. The seven unread differences of the random run were not repeated |
| A `DELETE` succeeds that PostgreSQL refuses in some physical orders | No bug: no orphan remains, and PostgreSQL has no defined order | Four deletions under `RESTRICT`, with both physical orders and a cascade, agreed. The one that would leave an orphan got `23503` |
| Volatile calls in `BETWEEN` or `IN` run less often in a very large plan, and in another order in `SET (a, b) = ROW(...)` | Confirmed for the order, which PostgreSQL does not specify. Not reproduced for the count, and [left for plans over 1 MiB](between-evaluates-operand-once.md) | The counts agreed, also for a subquery `IN` 1,200 expressions. `ROW((...).*)` drew the same three values in another order |
| A prepared statement keeps its date and time literals after a schema change | Confirmed, and no bug: the literal keeps the value that it had at `PREPARE` | PostgreSQL reads it again at any replanning: after an `ANALYZE`, its `'now'` had changed |
| `COPY FROM` drops or stores a byte order mark, and `NULL ''` merges NULL with the empty string | Confirmed only for the mark in CSV, which gives a notice and has an option | The text format, `NULL ''`, and three round trips of a value that starts with U+FEFF agreed with PostgreSQL |
| After a widening, a check accepts values that PostgreSQL's retained cast refuses; an enum's array type changes its name | Confirmed. Neither gives a wrong row: the accepted value satisfies the check, and the old name gets `42704` | `CHECK (a % 100000 >= 0)` accepted 5e9, where PostgreSQL has `22003`. Three other checks and an index agreed |
| A foreign key's action on a partitioned table fires each partition's statement triggers, or gets `23514` | Confirmed. [The move is fixed](cascade-cannot-move-child.md); the triggers are documented | A cascaded move got `23514`. A cascaded deletion fired the statement trigger of a partition besides that of the parent |
| Inferred parameters and polymorphic results report a domain's base type | Confirmed. [Fixed for routines](polymorphic-result-skips-domain.md); documented for parameters. No excluded value is stored | A polymorphic function returned -1 for a positive domain, where PostgreSQL has `23514`. Inserting that result or such a parameter got `23514` |
| Values that earlier releases computed wrongly stay wrong after an upgrade | Confirmed, and has no fix: nothing records the release that wrote a row. [The guide has the repairs](../../docs/upgrading.md) | 0.4.0 stored 1.239 in a domain over `numeric(5,2)`. After the upgrade it remained, and a new row got 1.24 |
| Expressions from 0.1.0 with a date literal follow the reader's `DateStyle`, and dumps print old index texts | [Fixed](old-index-predicate-follows-datestyle.md) for `date` and `timestamp`. A `timestamptz` has no fix, since its zone was not stored. A dump keeps the old text | `TestOldLiteralsOfViewsChecksAndDefaultsIgnoreDateStyle` |
| A stored `regtype`, `regproc`, `regprocedure`, `regnamespace` or `regrole` literal follows its name | [Fixed](stored-object-literals.md) | `object_literals.sql` |
| A feed omits the old key when `11` becomes `11.0` | [Fixed](feed-omits-equal-old-key.md) | `TestUpdateToAnEqualKeyWithAnotherTextHasTheOldKey` |
| An assignment to one part of a composite or array of a `NOT NULL` domain gets `23502` | [Fixed](part-assignment-checks-other-parts.md) | `domain_parts.sql` |
