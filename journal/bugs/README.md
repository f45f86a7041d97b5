# Bugs found after e00228e

One entry for each bug: who found it, how it showed, its cause, the fix and its test.

| Entry | Subject |
| --- | --- |
| [A normalized literal lost its meaning](normalized-literal-loses-meaning.md) | `'30'::interval day` was 30 seconds, and a literal before `BETWEEN` or `IN` was truncated |
| [A column changed the types of an `IN` list](in-list-with-column-types.md) | Constants beside a column had no common type |
| [Literals were converted too late](prepared-literal-follows-settings.md) | A prepared literal followed later settings, and a `regclass` of no relation was accepted |
| [Placement and low disk space deleted the last copy](last-copy-deleted.md) | Read replicas of a group without a quorum |
| [A restarted voter counted as no copy](restarted-voter-counts-as-no-copy.md) | Move steps in the timestamp of a copy |
| [A restore kept dropped initial objects](restore-keeps-dropped-initial-objects.md) | Removed descriptors after `ReserveOIDs` |
| [A backup replaced a file that appeared meanwhile](backup-replaces-existing-file.md) | Two backups with one path |
| [`init` skipped the root password](init-skips-root-password.md) | A schema change before the last step of `init` |
| [An upgrade changed stored catalog references](stable-catalog-oids.md) | Fixed OIDs of views and functions |
| [A restart with earlier clocks hid commits](restart-with-earlier-clocks.md) | Durable timestamp ceilings (S24) |
| [A lock request outlived its statement](withdrawn-lock-requests.md) | Timeouts, cancellation and `NOWAIT` withdraw a request |
| [`COMMIT` succeeded after a lost row lock](commit-after-lost-lock.md) | Every lock of a block is verified |
| [Row locks were taken from running transactions](locks-dropped-with-hold.md) | Idle holds, stalls and preceding locks |
| [A race for a unique key released earlier row locks](unique-race-released-locks.md) | The loser gives up only its statement's locks |
| [`SET n = n` did not lock its row](self-assignment-took-no-lock.md) | An assignment was taken for an increment |
| [A record field of another type corrupted a table](record-field-corrupts-table.md) | Text was stored in an integer column |
| [A nested record ended the node](nested-record-overflows-stack.md) | A stack overflow from one read-only query |
| [`set_config` was ignored or missed](set-config.md) | A NULL argument changed nothing, and `current_setting` kept its first value |
| [`COPY` replaced undefined bytes](copy-replaces-undefined-bytes.md) | `WIN1252` input was stored with U+FFFD |
| [`MSK` in a skipped hour](abbreviation-in-skipped-hour.md) | `'2011-03-27 02:20 MSK'` was an hour late |
| [A password verifier disabled the node](http-verifier-iterations.md) | HTTP logins derived keys without a bound |
| [HTTP ignored `max_login_staleness`](http-login-ignores-staleness-bound.md) | A cut-off node accepted a dropped superuser for an hour |
| [A type change ignored the settings](type-change-ignores-settings.md) | Day and month were swapped for good |
| [A wider type kept stale indexes and checks](type-change-keeps-stale-indexes.md) | `number << 16` after `integer` became `bigint` |
| [An online default ran in other sessions](online-default-uses-writer-session.md) | A wrong `lastval()`, `42501`, and a stale index entry |
| [A retry reused values of a restarted sequence](retry-reuses-sequence-values.md) | Saved draws were matched by OID alone |
| [A retry repeated `setval`](retry-repeats-setval.md) | Effects that outlive a rollback, and what a retry does about each |
| [Sequence calls used the wrong version of a sequence](sequence-ignores-schema-changes.md) | An open transaction ignored `RESTART`, and a rolled-back `ALTER SEQUENCE` repeated values |
| [Sequence calls waited too long](sequence-calls-wait-too-long.md) | `setval` waited for its own transaction, and no call obeyed `unavailable_timeout` |
| [A termination replaced the outcome of a commit](termination-replaces-commit-outcome.md) | A stored commit was answered with `58R01` or `57P01` |
| [A `max_staleness` hint was ignored](staleness-hint-ignored.md) | After a parenthesis, or later in the statement |
| [A `DEFAULT` literal was stored with another meaning](default-literal-changes-meaning.md) | Interval units, float digits and `regclass` names were lost |
| [Grouping saw through subqueries](grouping-over-merged-queries.md) | Ungrouped columns were accepted, and a grouped one was refused |
| [A view's columns were evaluated outside their guards](view-columns-evaluated-eagerly.md) | An unused subquery defeated `CASE` and `FILTER` |
| [A subquery ran for each row after its outer reference was folded away](folded-outer-reference.md) | A volatile call in it gave other results than in PostgreSQL |
| [A `RANGE` offset overflowed `float8`](range-offset-overflow.md) | An error where PostgreSQL saturates |
| [A recovery lost the rows of a rewritten table](rewrite-loses-old-rows.md) | Records of rewrites, and their repetition |
| [A recovery preferred an outdated copy](outdated-copy-overrides-backup.md) | A newer backup, and ties between copies |
| [A group created during an outage had one voter](group-created-with-one-voter.md) | Unreachable nodes count toward a new quorum |
| [A node with an empty disk was ready before it voted](ready-before-empty-disk-votes.md) | Readiness follows the Raft configuration |
| [A duplicate address made a healthy voter discard its state](duplicate-node.md) | One running process for each node identifier |
| [A single node continued on a damaged log or manifest](damaged-only-copy.md) | A read-only check before an only voter opens its files |
| [A drain passed its check and cost a quorum](drain-loses-quorum.md) | Outgoing voters and concurrent drains |
| [Old nodes formed a second cluster](old-nodes-keep-running.md) | Noticing a missed recovery of the global group |
| [A recovery aborted a healthy region's part of direct commits](direct-commit-half-aborted.md) | Outcomes for the groups of all regions |
| [A recovery misreported partial commits](recovery-misreports-partial-commits.md) | Retained outcomes, the predicted rollback and unknown counts |
| [An outdated copy cancelled the refusal](outdated-copy-cancels-refusal.md) | Watermarks as evidence of a newer copy |
| [A second loss just after a recovery lost old rows](second-loss-after-recovery.md) | Waiting for the new read replicas |
| [A generated UUID key was stored twice](random-key-in-two-regions.md) | A client inserted a key that it had seen before the commit |
| [Referential actions ran in the wrong order](referential-action-order.md) | A row got the wrong parent, and `RESTRICT` was bypassed |
| [A second foreign key defeated `region_from`](second-key-defeats-region-from.md) | Rows in the wrong region, and duplicate keys |
| [`CREATE TABLE AS` committed orphans](create-table-as-skips-deferred-keys.md) | Its mutations deferred checks to a copy of the context |
| [A validated foreign key had orphans](validation-misses-parent-conversion.md) | The parent key was converted during the validation |
| [A deferred foreign key failed at once](deferred-key-checked-at-once.md) | Partly NULL keys and unknown regions |
| [DDL skipped the `CREATE` privilege](ddl-without-create-privilege.md) | An owner could take any name in a schema |
| [Planning ignored cancellation and the memory limit](planning-without-limits.md) | One statement took 4.5 GB, or a processor for good |
| [Comparisons could not be cancelled](comparison-ignores-cancellation.md) | `?&`, `ANY`, and arrays or records with shared elements |
| [A block with a rejected guard never committed](rejected-guard-starved.md) | A retry holds the negated guard |
| [A block with a stale read and a write never committed](stale-read-starved.md) | The third try reads fresh |
| [A retry after price changes locked the schema](retry-locked-catalog.md) | Schema conflicts are counted apart |
| [A read-only block with a savepoint took learned locks](read-only-savepoint-locked.md) | Only a writable savepoint counts |
| [A learned lock failed a large reader at `COMMIT`](large-reader-failed-at-commit.md) | Optional locks need no prepare |
| [A reading block failed once it was a second old](aged-snapshot-failed.md) | Reads are compared at the uncertainty limit |
| [A restart of a read replica failed long readers and backups](restarted-replica-failed-readers.md) | They continue at the leader |
| [A type change reinterpreted literals](type-change-reinterprets-literals.md) | Checks changed their meaning, and `USING` was ignored |
| [`region_from` refused valid statements](child-and-parent-in-one-statement.md) | A child and its parent in one statement |
| [A view lost the primary key that it groups by](view-depends-on-primary-key.md) | Broken views and dumps |
| [Recovered rows broke indexes](recovered-rows-break-indexes.md) | Unrepaired and incomplete indexes, and a complete list of violations |
| [A recovery ended serial runs too late and too widely](recovery-and-serial-runs.md) | Serial records newer than the source |
| [Rows of lost schema changes were misread](global-recovery-misreads-rows.md) | Checks after a recovery of the global group |
| [A restart dropped a copy's newest rows](restart-drops-last-copy-rows.md) | The saved log tail of a read replica |
| [A recovered global group waited for its voters without end](recovered-leader-awaits-voters.md) | Closing timestamps while commits wait |
| [A restarted copy forgot that it had released a span](restart-forgets-release.md) | No checkpoint between a release and its purge |
| [A global recovery reused a group identifier](global-recovery-reuses-group-identifier.md) | Merging the survivors' topologies |
| [Dropping a region aborted a direct commit](region-drop-aborts-direct-commit.md) | Waiting for the other participants |
| [A restore gave an old session another role](restore-gives-old-session-another-role.md) | Reused OIDs of roles |
| [A prepared statement kept a stale type modifier](prepared-statement-keeps-modifier.md) | Clients were told the old length or scale of a column |
| [A forwarded write outlived its statement](forwarded-write-outlives-statement.md) | It ignored timeouts, cancellation, termination and locks |
| [Forwarding kept to a node with a bad clock](forwarding-targets-former-leader.md) | Its refusal looked like an answer |
| [A block's later queries exceeded `max_staleness`](staleness-bound-ignored-in-block.md) | Only a snapshot that had never been fresh was checked |
| [`setval` committed a value from a stale read](setval-commits-on-stale-read.md) | Sequence and lock functions counted as reads |
| [A pipeline got `40001` without a retry](pipeline-conflict-is-not-retried.md) | Conflicts in Parse, long pipelines, `COPY`, and skipped messages |
| [`LOCK TABLE` locked a table that had been replaced](lock-table-kept-replaced-table.md) | The name is resolved again after the lock |
| [Schema changes ignored `LOCK TABLE`](ddl-ignored-table-locks.md) | Each of their transactions takes the table locks |
| [`NOWAIT` met the locks of an acknowledged global commit](nowait-met-committed-locks.md) | The leader releases settled commits first |
| [A move purged the only copy outside its region](move-purges-last-copy.md) | Waiting for a read replica of the target; repeated recoveries |
| [Three defects of region changes](region-changes-during-faults.md) | A restart during a drop, last copies, and blocks with DDL |
| [`USING` read its literals as the new type](using-literal-takes-new-column-type.md) | A type change stored wrong values |
| [A restarted write reused the draws of a cursor](restart-reuses-values-buffered-by-cursor.md) | Duplicate sequence values |
| [`SET TIME ZONE INTERVAL` lost its unit](time-zone-interval-loses-unit.md) | Timestamps were hours off |
| [`COPY` lost a leading U+FEFF](copy-round-trip-drops-leading-feff.md) | A round trip changed the first value |
| [Text `COPY` stored an end marker as a dot](copy-stores-end-marker.md) | A marker after data on its line |
| [`INSERT` reordered volatile calls](insert-select-reorders-volatile-calls.md) | `currval` preceded its `nextval` |
| [Active Record took defaults for absent](active-record-misreads-defaults.md) | The catalog spelled them differently |
| [A dump lost the column names of a view](dump-loses-view-column-names.md) | Restored columns could be swapped |
| [Valid schemas could not be dumped](dump-fails-on-valid-schema.md) | `system_user` and `FROM gateway_region()` |
| [A lowered `MAXVALUE` exhausted a sequence](lowered-maximum-exhausts-sequence.md) | The reserved block was abandoned |
| [`currval` outlived a rolled-back sequence](currval-survives-rolled-back-sequence.md) | Its OID was reused |
| [Forwarding made serial values go backwards](forwarded-insert-makes-serial-go-backwards.md) | Only the gateway draws values |
| [A session's own updates closed a row to it](own-updates-make-row-hot.md) | `53400` without other traffic |
| [A deferred hold deadlocked although lines were sorted](deferred-hold-deadlock.md) | The commit gives up its holds and waits again |
| [A sold-out row refused the commit of the other lines](sold-out-row-refused-commit.md) | A rejected guard is kept false by a hold |
| [A lock queue grew without limit](lock-queue-grew-without-limit.md) | An overloaded row refuses its excess with `53000` |
| [A foreign key check stopped the inserts of other children](child-search-stopped-other-inserts.md) | The search for children has a predicate |
| [A hot row refused every retry](hot-row-refused-every-retry.md) | Retries of a refused block take turns |
| [`DROP IDENTITY` dropped another sequence](drop-identity-drops-other-sequence.md) | Every owned sequence counted as the identity |
| [A dropped sequence broke a `CHECK`](dropped-sequence-breaks-check.md) | Every later write failed |
| [A `'now'` parameter differed from `now()`](now-parameter-differs-from-now.md) | Bind and Execute each read the clock |
| [`RESET SESSION AUTHORIZATION` dropped a stored role](session-authorization-drops-stored-role.md) | The session got the login role's privileges |
| [A cast ignored `USAGE` on the schema of an enum](cast-ignores-schema-usage.md) | Its labels could be read |
| [Commits that a recovery kept in part](recovery-keeps-partial-commits.md) | Partly fixed: participants log commit records; the other cases and their reasons |
| [The rewrite of a bulk transaction filled the disk](bulk-rewrite-fills-disk.md) | Reservations before the commit; a rewrite that pauses |
| [Escrow updates ignored the disk reserve](escrow-update-ignores-reserve.md) | A delta with assignments is growth |
| [A snapshot of large rows never arrived](snapshot-of-large-rows.md) | Replies of bounded size; cancelled transfers |
| [A snapshot needed space for a second copy](snapshot-fills-disk.md) | Rebuilding a redundant replica; excising its files |
| [Statements below 16,384 tokens bypassed the memory limit](medium-statements-exceed-memory-limit.md) | A reservation for each parse |
| [Savepoints kept settings beyond the memory limit](savepoints-exceed-memory-limit.md) | A heap check per savepoint |
| [An online rewrite exceeded the memory limit](online-rewrite-exceeds-memory-limit.md) | Concurrent batches bounded in bytes |
| [Functions were checked only after they allocated](functions-exceed-memory-limit.md) | A reservation per call; checked growth |
| [Point reads of wide rows did not stream](point-reads-of-wide-rows.md) | A byte limit on `Get` and on fetches |
| [GROUP BY did not spill groups that grew](growing-groups-do-not-spill.md) | Later rows of held groups go to the overflow |
| [An oversized value discarded all savepoints](oversized-value-discards-savepoints.md) | Raised errors end only their statement |
| [The statement cache did not count plans](statement-cache-ignores-plans.md) | A charge for each compilation |
| [A bounded-stale cursor read past its timestamp](stale-cursor-moved.md) | The bound applies only at its start |
| [A cursor saw later commits after a lock](cursor-moved-after-lock.md) | Its rows are buffered before the snapshot moves |
| [A `FOR UPDATE` portal returned deleted rows](locking-portal-changed-rows.md) | It is a locking cursor |
| [A row limit took advisory locks of unreturned rows](row-limit-advisory-locks.md) | No reading ahead; unfetched locks are released |
| [An upgraded hold passed a preceding shared lock](upgraded-hold-passes-shared-lock.md) | A replacement checks for shared locks, as a delta does |
| [An escrow assignment stored an oversized row](escrow-exceeds-row-limit.md) | No holds near the limit; a restore accepts such rows |
| [An upgrade invalidated expression indexes](upgrade-invalidates-expression-index.md) | A version on each index, and a repair in the background |
| [A contended advisory lock stayed held](contended-advisory-lock.md) | One attempt per node, without row locks |
| [Holders of a shared advisory lock were terminated](shared-advisory-lock.md) | Each grant has its own row |
| [Locks released during a cut stayed for 45 s](lock-release-during-cut.md) | A release is retried |
| [Advisory and table locks delayed timeout errors](locks-delayed-timeouts.md) | They use the session's timeouts |
| [A cut of 22 s terminated a lock's holder](lock-holder-terminated-early.md) | Each grant has its own validity |
| [A commit landed under another session's table lock](commit-under-table-lock.md) | Commits validate a fence row |
| [10,000 row locks hid an advisory deadlock](hidden-advisory-deadlock.md) | The detector asks for waits |
| [A hold on another column caused a false deadlock](false-advisory-deadlock.md) | Edges follow the columns of a hold |
| [A table locker lost every deadlock](table-locker-always-victim.md) | Its retry aborts younger waiters |
| [A backfill ignored `lock_timeout`](backfill-ignored-lock-timeout.md) | Its transactions carry the timeout |
| [A clock step during a cut disabled the region](clock-step-in-cut.md) | A step forward needs a global quorum |
| [An abandoned online change outlasted a cut](abandoned-change-outlasts-cut.md) | Rollbacks have their own collector |
| [A lost quorum blocked rows of healthy regions](quorum-loss-blocks-healthy-rows.md) | An unreachable majority counts as a partition |
| [A wait for a cut-off region kept a hold in a third](remote-hold-outlasts-cut.md) | Logged holds are aborted too |
| [Text UUIDs and partial serial keys needed every region](text-uuid-and-partial-serial-keys.md) | Casts to text; serial records for partial indexes |
| [CREATE TABLE in a block starved beside other DDL](create-table-in-block-starves.md) | A restart keeps its reserved OIDs |
| [ALTER DEFAULT PRIVILEGES failed every open writer](default-privileges-abort-writers.md) | A separate row for the users of a database |
| [The hedge abandoned a replica that was working](hedge-abandons-working-replica.md) | No hedge without a fallback; work is not a wait |
| [Some blocks that were sent at once got 53400](block-sent-at-once-refused.md) | A look-ahead in the query string |
| [An unnamed statement failed beside ADD COLUMN](unnamed-statement-fails-on-add-column.md) | Its unsent description is replaced |
| [A foreign key check depended on key order](checks-depend-on-scan-order.md) | A valid `DELETE` of several parents got `23503` |
| [A cascading `DELETE` stopped streaming](cascading-delete-exceeds-budget.md) | A second foreign key gave `53200` |
| [An unread `WITH` query reordered referential actions](unread-with-reorders-actions.md) | `RESTRICT` was bypassed, and `NO ACTION` failed falsely |
| [A type change broke upserts](type-change-breaks-upsert.md) | `42P10` after a change between `date` and `timestamp` |
| [A stored literal took the type of its first use](stored-literal-typed-by-first-use.md) | A view lost the time of day before `BETWEEN` |
| [A hashed list ignored `set_config`](hashed-list-ignores-set-config.md) | Lists of 9 or more items kept their first values |
| [An index build ignored unavailable_timeout](index-build-ignores-unavailable-timeout.md) | Internal transactions take it from their context |
| [A failed rejoin blocked every later one](dead-learner-blocks-rejoin.md) | The new identity is promoted first |
| [An only voter refused to refill a lost store](only-voter-refuses-refill.md) | Read replicas continue an intact log |
| [A start with fast clocks disabled a region](boot-with-fast-clocks.md) | Ceilings wait for a current global entry |
| [An upgrade with earlier clocks hid commits](upgrade-with-earlier-clocks.md) | A ceiling from the global log |
| [A stale read exceeded its bound after a restart with earlier clocks](stale-read-with-earlier-clocks.md) | Stale reads wait for a confirmed clock |
| [A retry read the effect of its later `setval`](retry-reads-its-later-setval.md) | A retry reads the position that the call overwrote |
| [A changed `setval` ended the server's retries](setval-ends-retries.md) | A retry sets the new value unless that repeats drawn ones |
| [`setval` used a stale read on a slow clock](setval-keeps-stale-read-under-skew.md) | Stale reads must hold at the uncertainty limit |
| [A query with a small staleness bound restarted until its timeout](bounded-query-restarts-forever.md) | The bound applies once for each statement |
| [A skipped Parse replaced the unnamed statement](skipped-parse-replaces-unnamed-statement.md) | A failed retry restores it too |
| [A block's own draws failed its `ALTER SEQUENCE`](own-prefetch-fails-altered-sequence.md) | It waits for the node's reservation |
| [A block's list of row locks ignored the memory limit](required-locks-ignore-memory-limit.md) | Its growth is checked against `GOMEMLIMIT` |
| [A rewrite that could not be repeated blocked a recovery](failed-rewrite-blocks-region-recovery.md) | Dropped sequences, custom settings and new keys |
| [A recovery hung on the old rows of a dropped region](recovery-hangs-on-dropped-region.md) | No group served them |
| [The recoveries of two lost regions needed each other](two-lost-regions-block-each-other.md) | Old rows come from the other region's copy |
| [A recovery did not fill an added column](recovery-omits-backfill-of-added-column.md) | NULL in serial and random columns |
| [A region's drop deleted the only current read replica](region-drop-deletes-current-copy.md) | It waits for another one |
| [A granted `LOCK TABLE` excluded no writer](lock-upgrade-erased-grant.md) | Two lockers shared a row |
| [A session without locks got `40P01`](false-deadlock-behind-table-locker.md) | An outdated wait of a table locker |
| [A `FOR UPDATE` portal returned other values, or `0A000`](locking-portal-regressions.md) | Regressions of 6c4c2e0 |
| [A query made a portal take the advisory locks of all its rows](query-locked-all-portal-rows.md) | Regression of 6c4c2e0 |
| [A retry's large cursor failed with `53200`](retry-cursor-exceeded-memory.md) | Regression of 0de6eef |
| [An upsert stored a duplicate in a partial unique index](upsert-duplicates-partial-serial-key.md) | `DO UPDATE` checks such a key in every region |
| [A stored `IN` list mistyped its subqueries](stored-in-list-mistypes-subqueries.md) | The binder classifies the items |
| [A returning node renumbered the built-in OIDs](late-node-renumbers-cluster.md) | Every upgrade records its numbering |
| [A cut-off region misjudged two clock steps](minority-clock-steps.md) | A correction needs no quorum; one peer confirms no step |
| [Commas in strings were reserved as JSON nodes](json-estimate-counts-commas-of-text.md) | The estimate skips strings |
| [The index upgrade blocked healthy regions and backups](index-upgrade-blocks-healthy-regions.md) | Progress for each home; bounded reads |
| [What the bug fixes cost the shop](cost-of-bug-fixes.md) | CPU, latency and retries against e00228e |
| [All changes of 0.3.0](changes-in-0.3.0.md) | The full list that the changelog summarizes |
| [Fixes in 0.4.0](changes-in-0.4.0.md) | The full list that the changelog summarizes |
| [A stale query of the schema exceeded its bound](stale-schema-exceeds-bound.md) | The clock check follows the schema read too |
| [The index upgrade of a large table blocked small ones](index-upgrade-stops-writes-of-small-table.md) | Eight tables at a time |
| [A retry's `setval` reserved another session's values](retry-reserves-overlapping-sequence-range.md) | No second call from reused sequence state |
| [A view could not repeat an `IN` list](repeated-in-list-fails-view.md) | One compilation before all expansions |
| [A recovery repeated serial values after a `RESTART`](recovery-repeats-serial-values-after-restart.md) | Fills draw from the current sequence state |
| [A failing `nextval` made a recovery omit all rows](recovery-empties-table-on-sequence-error.md) | The record keeps the table and its sequences, and failing rows are kept |
| [Recoveries from a backup gave several rows one value of a sequence](repeated-fills-repeat-sequence-values.md) | An exhausted sequence has a stored counter, and a dropped one keeps its position |
| [A recovery's fill ignored the restart of a sequence](repeated-fill-ignores-restart.md) | It uses the current state; a sequence that was also dropped remains |
| [A writer that `LOCK TABLE` had skipped still committed](skipped-writer-commits-after-table-lock.md) | The fence row is compared from the start of the lock |
| [A region's drop discarded a stopped current replica](region-drop-discards-stopped-current-copy.md) | The drop waits for a replica that may be the newest |
| [A region's drop and a schema change stalled after a bulk deletion](emptiness-check-passes-one-deleted-row.md) | The pages of a scan grow after an empty one |
| [Inserts failed while a column with a function in its default was added](inserts-fail-during-default-with-function.md) | The function finds the executor of the writer |
| [`finalize` rolls back some online schema changes](finalize-rolls-back-online-change.md) | Open |
| [A writer fills an added column under its own search path](fill-follows-writer-search-path.md) | Such a change runs in one transaction |
| [Reads of table lock fences made local transactions bulk](fence-reads-caused-bulk-commits.md) | They no longer count against the budget |
| [A bounded-stale query reported a future timestamp after a restart](future-timestamp-after-restart.md) | It waits for its new snapshot |
| [Two sessions held `ACCESS EXCLUSIVE`](waiter-overtakes-table-lock.md) | A fence waits for the grants that went ahead |
| [After a retry, `ROLLBACK TO` kept a later lock](retry-keeps-lock-after-rollback-to.md) | Retained grants count once they are requested again |
| [Some schema changes ignored a `SHARE` lock](ddl-ignores-share-lock.md) | Foreign keys lock their parent |
| [A failed forwarded statement left `currval` unchanged](failed-forward-keeps-currval.md) | The values are applied before the error |
| [Buffered portals gave wrong rows and locks](portal-read-views.md) | A portal continues lazily at its own read view |
| [`LOCK TABLE` failed a block that had only read](table-lock-fails-earlier-read.md) | The snapshot moves only when a read needs it |
| [A step of all clocks granted a lock twice](clock-step-grants-lock-twice.md) | A forward step counts for expiry only after a lease |
| [A reservation committed under the lock of an `UPDATE`](update-lock-admitted-reservation.md) | No exclusive lock of a block precedes holds |
| [`NOWAIT` met the lock of a transaction that had ended](nowait-met-ended-transaction.md) | It asks the holder's gateway |
| [Forwarded statements that waited 2 s stalled their row for a minute](forwarded-waiters-stalled-row.md) | One for each row and gateway falls back |
| [A request for the last units starved](escrow-waiter-starved.md) | A passed waiter stops new holds |
| [Timeouts in a long lock queue made its group unavailable](long-queue-stalled-group.md) | Cancellations share one pass |
| [A rejected guard and a hold on the same row deadlocked](rejection-beside-hold-deadlocked.md) | The commit depends on the negated guard |
| [The loser of a race for a unique key got `40P01`](unique-race-false-deadlock.md) | Its withdrawal gets 1 s to arrive |
| [`EXECUTE` bypassed admission control](execute-bypassed-admission.md) | It is admitted as its statement |
| [Lock queues that are slow but fair](slow-lock-queues.md) | No change: no waiter starves |
| [A `FOR UPDATE` lock was released with the learned locks](reused-learned-lock-released.md) | A reused lock counts as requested |
| [`COMMIT` succeeded after a rewrite had ended its row lock](rewrite-dropped-row-lock.md) | The commit checks the table's storage |
| [A recovery split a direct commit if a second region was down](direct-commit-lost-with-two-regions.md) | Outcomes from other regions' copies, stored in the global group |
| [A recovery's rollback undid its half of an old direct commit](rollback-undoes-expired-direct-commit.md) | The latest expired commit with each participant |
| [A global recovery excluded a survivor that was restarting](recovery-excludes-restarting-survivor.md) | It fails if a surveyed node stops answering |
| [Mutual cascades bypassed `RESTRICT`](mutual-cascades-bypass-restrict.md) | One order of the parents must pass all checks |
| [A `regclass[]` literal blocked a drop](regclass-array-blocks-drop.md) | One literal of OIDs, without dependencies |
| [A view refused valid expressions](view-refuses-valid-expression.md) | `bpchar` in a column list; a frame offset named `unbounded` |
| [A rename changed the rows of a view](rename-rebinds-view-reference.md) | Tables of one name get unique aliases |
| [`DROP COLUMN ... CASCADE` dropped unrelated views](index-counts-as-view-use.md) | An index expression is no use by a view |
| [`ADD COLUMN` broke a view with `*` and `USING`](add-column-breaks-grouped-view.md) | The binder expands the star |
| [`ON CONFLICT` missed an index with a timestamp literal](upsert-misses-index-with-literal.md) | Literals are compared by value |
| [A colocated table exposed the keys of another](colocation-exposes-split-keys.md) | Shared range bounds are hidden |
| [Leads in schemas and queries](schema-and-query-leads.md) | The outcome of each; JDBC's callable statements |
| [A dump lost the grantor of a privilege](dump-loses-grantor.md) | Access lists name it |
| [The name of an enum's array type was unknown](enum-array-type-name.md) | `_mood` resolves |
| [Three settings kept wrong values](settings-keep-wrong-values.md) | `RESET ALL`, `SHOW role`, and a duration with a space |
| [A type change lost implicit casts](type-change-loses-implicit-casts.md) | `cents / 100` became an integer division |
| [An open `CREATE TABLE AS` blocked all DDL](open-create-table-as-blocks-ddl.md) | Its edits are repeated without its query |
| [A referential action ran with the caller's privileges](referential-action-runs-as-caller.md) | It runs as the child's owner |
| [A parallel restore omitted a foreign key](parallel-restore-omits-foreign-key.md) | `pg_depend` lists keys |
| [Admitted writes filled the disk](admitted-writes-fill-disk.md) | Compactions and unflushed rows respect the reserve |
| [An older disk that had run alone passed its observers](older-disk-reuses-frame-numbers.md) | It reports every start since its last proof |
| [A cut-off lock holder was terminated late](lock-holder-terminated-late.md) | The error waits for no renewal or release |
| [A row with an undecided write failed bounded-stale reads in a cut](stale-read-below-undecided-write.md) | A pin below the oldest undecided prepare |
| [Open refusals and delays in cuts and failovers](open-cut-and-timeout-bugs.md) | Open: what each fix needs |
| [A rewrite that committed during a recovery lost the rows of the region](rewrite-published-during-recovery.md) | The schema is read again after the fences |
| [A decommission deleted the only read replica before its replacement had rows](decommission-deletes-only-read-replica.md) | The old replica stays listed until another is current |
| [A dead read replica blocked the decommission of another node](dead-replica-blocks-decommission.md) | The repair goes on to the next replica |
| [A recovery skipped the old rows of a global table without a read lease](recovery-skips-unleased-global-source.md) | The global home is never taken for a dropped region |
| [A sequence repeated values after a recovery of the global group](global-recovery-repeats-sequence-values.md) | Each sequence skips a bounded range |
| [A backup dropped part of a unique entry that duplicates share](backup-drops-shared-unique-entry.md) | The export keeps that field |
| [The check of a recovery failed while another region was lost](global-recovery-check-needs-lost-region.md) | The check is deferred |
| [A recovery's step was dropped as a duplicate of another node's step](recovery-step-taken-for-duplicate.md) | Each sender starts with an empty step |
| [A recovery of the global group revived a dropped region in the schema](global-recovery-revives-dropped-region.md) | The recovery completes the drop |
| [A recovery did not repeat a move into a group without a copy](recovery-skips-move-without-copy.md) | The old rows are used there too |
| [A cursor left its snapshot after a range move](cursor-after-range-move.md) | Its `FETCH` gets `40001` |
| [A range move failed a backup that had just started](range-move-failed-backup.md) | A backup delays moves before it takes its snapshot |
| [A reading block failed on a change after its uncertainty limit](reader-moved-past-uncertainty-limit.md) | Its snapshot moves only to the limit |
| [A locking cursor skipped a row that only another session had changed](locking-cursor-skipped-unchanged-row.md) | Only the write buffer decides |
| [Three regressions of read views](read-view-regressions.md) | A cursor keeps its catalog, sorts a locking subquery, and locks first on a retry |
| [Workers that lock jobs in key order deadlocked](ordered-queue-deadlocks.md) | A restart locks more rows, and not its scan |
| [A change of locality makes local writes remote](locality-change-makes-writes-remote.md) | Open |
| [Outcomes of earlier stalls and failures](earlier-stalls-and-failures.md) | Each hang, broken bound and unexplained failure that was known at e00228e |
| [A voter filled its disk while it caught up](catch-up-fills-disk.md) | Missed entries may use half of the reserve |
| [A node with an expired certificate was ready](ready-with-expired-certificate.md) | The problem `certificate_expired` |
| [A node whose store had failed did not exit](failed-store-never-exits.md) | A timeout of 10 s on closing |
| [A rollback's timestamp followed a lost commit](rollback-timestamp-follows-lost-commit.md) | The printed timestamps allow for the clock offset |
| [An extra byte disabled the log's end record](extended-end-record-disables-check.md) | Its first 12 bytes count |
| [A large FETCH after a lock failed a block that only reads](large-fetch-completed-refresh.md) | A flush leaves the move of the snapshot deferred |
| [An error in an output expression became a row without fields](raised-error-gives-empty-row.md) | `Cursor.Next` returned a row together with a raised error |
| [The planner trusted `NOT NULL` after a recovery](substituted-null-sorts-wrongly.md) | Only the primary key excludes NULL |
| [The mix with all shapes collapsed](blocks-waited-on-hot-rows.md) | A block's locks precede cross-region holds from its first hot row on |
| [A restock waited behind a request for the last units](restock-behind-starving-waiter.md) | Rejections and holds that help the waiter pass |
| [The order of a row's queue caused a deadlock with a table lock](queue-order-in-session-lock-cycle.md) | The queue is reordered |
| [A type change lost a widening cast](type-change-loses-widening-cast.md) | Only the operands of mixed operators get none |
| [A schema change broke a view's `FOR UPDATE OF`](view-alias-breaks-locking-clause.md) | The new alias is applied there too |
| [`DROP COLUMN` shifted the column aliases of a join](drop-column-shifts-join-aliases.md) | The binder reports their positions |
| [A `regclass` literal outlived its index](recreated-index-leaves-stale-regclass.md) | The drop needs `CASCADE` |
| [Generated indexes differed from PostgreSQL's](duplicate-unique-and-index-names.md) | Equal keys are merged, and expressions named, by PostgreSQL's rules |
| [A cursor ran its locking subquery at `DECLARE`](locking-subquery-runs-at-declare.md) | The whole plan opens at the first fetch |
| [An unread `WITH` query ran before its statement](unread-mutation-runs-first.md) | The mutations of one table have PostgreSQL's order |
| [An older disk lost a commit although a marker contradicted it](markers-of-other-paths.md) | The markers of all paths count; later replaced |
| [A table's first serial insert needed every region](first-serial-insert-needs-every-region.md) | A new table has a serial record |
| [A bounded-stale block could read a cut-off region only in its first query](stale-block-fails-in-cut.md) | The block moves back if its reads allow it |
| [A restart ended a node's bounded-stale reads of a cut-off region](restart-in-cut-ends-stale-reads.md) | The global leader serves the pinned rows; partly open |
| [Restarts filled the disk](restarts-fill-disk.md) | A start shrinks the mostly unused log segments |
| [`FETCH` ignored the preceding `ALTER SEQUENCE`](fetch-ignores-own-schema-change.md) | The catalog is read after the change |
| [`ON CONFLICT` ignored `DateStyle`](conflict-target-ignores-date-style.md) | The order is part of a plan's key |
| [`COPY` lost a leading U+FEFF of a `bytea`](copy-drops-feff-of-bytea.md) | It is data there too |
| [An enum's array type had the name of another enum](enum-array-name-collides.md) | It gets further underscores |
| [A long block of schema changes slowed down](long-ddl-block-slows-down.md) | The temporary store's merge was quadratic |
| [A lock holder that waited for a commit was terminated late](busy-lock-holder-terminated-late.md) | The loss of a lease ends the session's commits and releases |
| [A `COMMIT` without data did not check its leases](commit-without-data-skipped-lease.md) | Every commit checks them |
| [A cancel request could not reach a stopping node](stopping-node-refused-cancel.md) | The listener stays open during a drain |
| [A clean stop of a read replica prevented a rollback](clean-stop-splits-commits.md) | It saves every log tail |
| [A bulk commit of the lost region prevented a rollback](bulk-commit-prevents-rollback.md) | Replicas remember the participants of global commits |
| [A surviving voter prevented a rollback](surviving-voter-prevents-rollback.md) | The rollback reads a read replica instead |
| [Variants had replaced the scenarios of the loss simulation](loss-variants-replaced-scenarios.md) | Each seed runs both |
| [A range move blocked writers behind one open reservation](move-blocks-writers.md) | The freeze waits for earlier prepares; partly open |
| [The pages of a slow scan counted as unavailability](scan-work-counts-as-unavailability.md) | Late pages count only if the home fails too |
| [An early pause of its node failed a backup](early-pause-fails-backup.md) | A backup waits for its pin |
| [Checks that had been weakened](weakened-checks.md) | The outcome of each, and an independent review |
| [A refusal came late after a slow read or a clock step](late-refusal-after-slow-read.md) | Delayed lookups and clock waits count against the timeout |
| [Packet loss refused a statement of many remote lookups](packet-loss-refuses-long-statement.md) | Stalls count in full only while they are the majority |
| [Retries were refused with `58R01` in a healthy cluster](false-refusal-after-retries.md) | The start of a run needs at most two scans |
| [A forwarded statement was refused late after a heal](late-refusal-after-handshake.md) | It waits for its connection at the gateway, within the timeout |
| [Undetected clock faults give stale reads](undetected-clock-faults.md) | Open |
| [Reproductions that were wrong for the fixed system](corrected-reproductions.md) | The scripts and their corrections |
| [A lateral subquery ran once per row of a cross product](lateral-join-forms-cross-product.md) | A lateral relation precedes every cross product |
| [`LOCK TABLE` failed a reader after an unrelated schema change](table-lock-fails-reader-after-ddl.md) | The objects that it uses are checked instead |
| [An exempt row failed the deferred check of another](undone-deferred-violation-fails-commit.md) | Only rows that the transaction has written count |
| [An upsert checked the deferred key of a row that it skips](upsert-checks-deferred-key-of-skipped-row.md) | The restart covers the checks of the commit |
| [`pg_dump` got `40001` beside a migration](dump-fails-beside-ddl.md) | Its snapshot is fixed at its start |
| [`ON CONFLICT` missed a predicate with `IS DISTINCT FROM`](conflict-target-misses-distinct-cast.md) | Its operands are converted first |
| [A region change removed a global voter before its replacement voted](region-change-shrinks-global-group.md) | The list of voters keeps its length |
| [An added region was read before its nodes had the global tables](region-opens-before-catch-up.md) | It opens once its groups have leaders |
| [A drain counted voters that could not form a quorum](drain-counts-unusable-voters.md) | Lagging voters and failed links count against it |
| [One restart of a leader failed a running backup](leader-restart-fails-backup.md) | The read goes to the other replicas; partly open |
| [A rolling restart failed a running backup](rolling-restart-fails-backup.md) | The command starts over; open for a client's own `COPY` |
| [SIGTERM cancelled the exit of a failed node](sigterm-cancels-failed-node-exit.md) | The close timeout applies after a signal too |
| [A rejected stored expression made its table unreadable](rejected-stored-expression.md) | Retired calls still resolve; others fail only when evaluated |
| [A global non-voter filled its disk](global-non-voter-fills-disk.md) | Shipments carry the committed index, and it checks its backlog |
| [Join aliases blocked `DROP COLUMN` after `ADD COLUMN`](join-aliases-block-drop-column.md) | The new column gets an unused alias |
| [An exempt row failed a commit after an update or a rollback](updated-exempt-row-fails-commit.md) | Only changes of the key count, and `ROLLBACK TO` discards checks |
| [An exempt row failed a commit after a change of its primary key](rekeyed-exempt-row-fails-commit.md) | The exemption follows the row |
| [A recovery from a backup undid a `setval`](backup-undoes-setval.md) | Each sequence records the end of the surviving global log |
| [A clean stop of an idle read replica split a bulk commit](clean-stop-splits-bulk-commit.md) | The rollback also tries each copy's oldest versions |
| [A restarted read replica dropped the versions for a rollback](restart-drops-retained-versions.md) | It waits a minute for a silent sibling |
| [Overlapping increments kept a large order in doubt](cart-edits-starve-buyers.md) | Restocks pass a starving hold for one generation |
| [A bounded-stale block failed in a later query after a restart](restart-fails-stale-block.md) | Its earlier reads are compared at the global leader |
| [`COMMIT` got `40001` although its lock was kept](intact-hot-row-lock-fails-commit.md) | The lock table records the commits of holds |
| [A block got `40001` for an uncommitted local reservation](stalled-local-hold-fails-locker.md) | Its lock stays ahead of a hold whose stall ends |
| [An older disk lost a commit after a reboot](persistent-marker.md) | A marker outside the data directory exposes it; later replaced |
| [A mutation that the select list reads ran first](select-list-mutation-runs-first.md) | Queries are ranked in the order of evaluation |
| [A cursor returned rows committed after `DECLARE`](advisory-cursor-leaves-declare-snapshot.md) | It waits until every clock has passed its snapshot |
| [A locking cursor on one key returned a later commit](locking-cursor-returns-later-commit.md) | Its fetch reads at the cursor's snapshot before it locks |
| [A change from `smallint` to `bigint` got `42883`](type-change-refuses-widened-smallint.md) | The cast to `integer` stays |
| [A child missed a parent that got its key later](child-mutation-precedes-parent-key-update.md) | It moves, and is checked before later actions |
| [A global write outlasted its timeout after several failures](global-write-outlasts-timeout.md) | A failed attempt's wait for read leases counts; open for the last attempt |
| [A void parameter shifted named arguments](void-parameter-shifts-named-arguments.md) | It is dropped before they get their positions |
| [`ON CONFLICT` did not match a predicate with an array of dates](date-array-in-conflict-target.md) | Arrays are compared by value |
| [An outage of a surplus voter shrank the global group](dead-surplus-voter-shrinks-global-group.md) | It stays until the new region has a voter |
| [A region drop waited for a dead replacement voter](drop-waits-for-dead-replacement.md) | It is unlisted after `--dead-node-timeout` |
| [A region drop ignored a drained spare node](drop-ignores-drained-spare-node.md) | It becomes the voter if there is no other |
| [The drop of a lost region that never opened hung](drop-of-unopened-region-hangs.md) | Its unused groups need no leader |
| [A pause of the last voter with the snapshot failed a backup](paused-replica-fails-backup.md) | That voter is asked until the deadline |
| [A node with a stalled store did not exit after SIGTERM](sigterm-hangs-on-stalled-store.md) | The whole stop has a timeout of 30 s |
| [A crash of a read replica prevented a rollback](crashed-replica-splits-commits.md) | It saves its log tail every 5 s, and reports only that |
| [An independent cross-region commit prevented a rollback](independent-shared-commit-prevents-rollback.md) | It is replayed; a dependent one is still open |
| [A direct commit with a remote hold caused a needless rollback](dependent-attempt-hides-partial-commit.md) | Each summary names its own group |
| [After two moves, a recovery brought deleted rows back](two-moves-undo-healthy-deletes.md) | A complete later source replaces earlier ones |
| [After two moves and two lost regions, a recovery dropped rows](recovered-source-drops-moved-rows.md) | A fence records how complete the rebuilt group is |
| [Two lost regions kept a direct commit in part, silently](two-lost-regions-split-direct-commits.md) | The first plan counted it; `direct_commit` was then removed |
| [A recovery rolled back a direct commit that had only read another lost region](rollback-for-read-only-participant.md) | That rollback is reverted |
| [A pending direct commit prevented a recovery's rollback](pending-direct-commit-prevents-rollback.md) | The recovery aborts it in that case |
| [Sequences repeated values during a global recovery](sequences-during-global-recovery.md) | They fail until they have advanced |
| [The rollback of a bulk commit discarded earlier commits](rollback-discards-earlier-commits.md) | It stops just before the first commit that a copy lacks |
| [A failed query sent a stale block's global reads to the leader](failed-query-redirects-global-reads.md) | They stay local unless the snapshot moves |
| [Blocks that lock rows in one order deadlock after a stall](ordered-locks-deadlock.md) | A stalled request gives its lock back |
| [An action for another key let a cascade delete a new child](unrelated-action-skips-check.md) | An action of the same foreign key counts only for its key |
| [A mutation that only `RETURNING` reads ran before the statement](returning-reads-mutation-early.md) | It runs after the first row |
| [A partly read insert got a false `23503`](partly-read-insert-fails-check.md) | It gets no early check |
| [A child of a large insert escaped an action](large-insert-escapes-action.md) | Checks that match a pending event are retained |
| [An action reached a new child whose check PostgreSQL fails first](early-check-misses-new-children.md) | Checks and actions are ordered by row |
| [A stale proof overrode the persistent marker](stale-proof-overrides-persistent-marker.md) | The later frame wins; later replaced |
| [A small global backlog kept a nearly full node unavailable](small-global-backlog-blocks-restart.md) | A shipment carries the backlog's size |
| [A start from an older copy made the current disk suspect](older-start-condemns-current-disk.md) | The persistent marker names its process |
| [A stale cached leader blocked a region's recovery](stale-leader-blocks-recovery.md) | The decided commits go to all voters |
| [A longer log of an abandoned disk passed the persistent marker](longer-log-passes-persistent-marker.md) | The log keeps its last 64 starts |
| [`ON CONFLICT` ignored the session's time zone](conflict-target-ignores-time-zone.md) | Such a plan serves one zone |
| [CSV `COPY` dropped a last row `\.` without a line ending](csv-drops-unterminated-marker-row.md) | The marker needs a line ending |
| [`ALTER TYPE` recomputed a generated column](type-change-recomputes-generated-column.md) | Stored values are converted, and kept until an input is assigned |
| [An online change with a generated key brought deleted rows back](online-generated-column-keeps-old-entries.md) | Old entries are found by the generated values |
| [A nearly full global non-voter answers no read after a crash](crash-of-nearly-full-non-voter.md) | It flushes its store early; open for the last seconds before the crash |
| [`UPDATE` evaluated volatile calls in the order of `SET`](update-evaluates-in-list-order.md) | Assignments are sorted by column |
| [An inner join with `USING` returned the right column](using-returns-right-column.md) | The left one is used if both need a conversion |
| [`COPY FROM` stored a backslash at the very end of its input](copy-input-without-final-newline.md) | It is ignored, as in PostgreSQL |
| [A child that `SET DEFAULT` moved missed its new parent's action](set-default-child-misses-action.md) | It is matched without its region |
| [A backup during a global recovery stored sequences that repeat values](backup-before-sequence-skip.md) | A backup and a read of a sequence fail until the sequences have advanced |
| [A table with a `uuid_generate_v4()` default could be moved neither in nor out](dump-with-uuid-ossp.md) | Any schema qualifies it, and a dump calls `gen_random_uuid()` |
| [A PostgreSQL dump that calls `jsonb_extract_path_text` did not restore](dump-with-variadic-call-fails-restore.md) | The array is expanded to arguments |
| [A statement before `Flush` or `Close` counted as part of a block](statement-before-flush-counts-as-block.md) | It commits at once, as in PostgreSQL |
| [`BETWEEN` evaluated a volatile operand once](between-evaluates-operand-once.md) | Each comparison binds its own copy, also in `IN` |
| [`BETWEEN` and `IN` ran a volatile `WITH` query twice](between-runs-with-query-twice.md) | The copies of an operand read one table |
| [A global recovery advanced a sequence past the range of its column](sequence-skip-exceeds-column.md) | The range of the column bounds the skip, and with it the limit of reservations |
| [A decommission waited for a dead node of an added region](decommission-waits-for-dead-added-voter.md) | The decommissioning region replaces the unpromoted voter |
| [A returning gateway committed what a recovery had aborted](gateway-commits-after-recovery-abort.md) | A survivor ignores a gateway's commit once a participant may be fenced |
| [A queue worker in another region never gets a job](remote-queue-worker-starves.md) | The leader locks the first free row of many candidates |
| [Remote workers without `SKIP LOCKED` queue without limit](remote-workers-queue-without-limit.md) | Open: overload is measured for each row |
| [`COPY` of a query that writes starved](copy-of-writing-query-starves.md) | The outer statement remembers the query's effects |
| [A large `NOTIFY` delayed all others](notifications-times-listeners.md) | A batch visits each listener once |
| [One busy group stopped the others of its node](busy-group-stops-node.md) | It gets its own goroutine for proposals, entries, ticks and flushes |
| [A refused load kept its disk space](refused-load-keeps-disk-space.md) | A large clear starts a flush; level 0 remains |
| [A queue stayed collapsed after a burst](queue-collapses-after-burst.md) | The leader passes locked rows; spans of deleted rows anywhere in a scan |
| [Long transactions multiplied the cost of every flush](pins-multiply-flush-cost.md) | A step visits only its own rows; pins share snapshots |
| [A paused gateway acknowledged commits that a recovery had aborted](paused-gateway-acknowledges-aborted-commits.md) | The recovery commits what every participant has prepared |
| [Rows of a lost widening exceeded their column, and were not listed](lost-widening-truncates-values.md) | The check lists them, and encoding one fails |
| [A string constant could not continue after a comment](string-continuation-after-comment.md) | The comment is blanked before parsing |
| [Names in strings were not read as identifiers](search-path-misreads-schema-name.md) | They are truncated, and only ASCII letters are folded |
| [The dump of a table with a `toast.` parameter did not restore into PostgreSQL](dump-quotes-toast-parameter.md) | The dump omits the parameter |
| [A backup reset a column whose drop a global recovery had lost](backup-resets-revived-column.md) | The column keeps the values of the copy |
| [A new group's empty read replica prevents a recovery's rollback](empty-read-replica-prevents-rollback.md) | The witnesses' log is replayed |
| [An index predicate from 0.1.0 followed each writer's `DateStyle`](old-index-predicate-follows-datestyle.md) | It is read as `MDY` |
| [A recovery rolls back commits that only read a group whose copy lags](rollback-for-lagging-read-participant.md) | The witnesses' log is replayed |
| [A waiting statement missed the recovery of its region](waiting-statement-misses-recovery.md) | A read leaves a fenced group |
| [An `UPDATE` failed with `53200` or `54000` although it had committed](returning-error-follows-commit.md) | It gets `40003` |
| [Inserts of explicit keys starved the first serial insert after `setval`](explicit-keys-starve-serial-insert.md) | After a conflict the run starts with an incomplete record |
| [`BETWEEN` computed an aggregate with a volatile argument once](between-computes-aggregate-once.md) | Each comparison binds its own aggregate |
| [A cascade deleted a child that was inserted from an earlier row of the `DELETE`](child-precedes-streamed-parent-delete.md) | The write is ordered against the read |
| [A cursor computed its first rows under the settings of its `DECLARE`](cursor-keeps-earlier-settings.md) | The select list runs at `FETCH` |
| [Unrelated DDL failed the fetch of a locking cursor](unrelated-ddl-fails-locking-cursor.md) | A fetch verifies its use of the schema, as `COPY` does |
| [A recovery does not list the rows of a lost `DROP EXPRESSION`](lost-drop-expression-is-not-listed.md) | The check compares the generated values |
| [An upsert that reads a `WITH` update of its table gets `21000`](upsert-fed-by-update-fails.md) | Unspecified in PostgreSQL, and documented |
| [A login did not truncate a name of over 63 bytes](login-does-not-truncate-names.md) | The handshake truncates both names |
| [Unrelated DDL failed a block that copies `regtype` values](unrelated-ddl-fails-regtype-copy.md) | A type name needs no dependency on the whole catalog |
| [A waiting direct commit keeps its locks after a recovery](waiting-commit-keeps-locks-after-recovery.md) | `direct_commit` was removed |
| [The first recovery of two lost regions does not count partial commits of the global log](first-plan-omits-partial-commits.md) | The first plan names the other region, whose recovery is refused |
| [`IN` evaluated a volatile row for an item that a constant excludes](row-in-draws-extra-value.md) | Constant operands of `AND` and `OR` run first |
| [The remaining cases of lost data and wrong answers in SQL](inventory-of-remaining-cases.md) | An inventory of the remainders in these entries, and of further leads |
| [Wrong assumptions about the protocol and the grammar](protocol-and-grammar-mismatches.md) | `Execute` without `Sync`, half-closed sockets, and the syntax of version 17 |
| [The catalog misreported extensions and operator classes](catalog-misreported-extensions-and-classes.md) | `default_ops`, an empty `pg_extension`, and pgcrypto without functions |
| [Some `COPY` output did not load back](copy-output-did-not-load-back.md) | The NULL string, the end marker, and U+FEFF from other writers |
| [After a power loss, a group waited for a removed voter](reboot-awaits-removed-voter.md) | Versions in the reports of voters |
| [Followers outgrew their memory limit](followers-exceed-memory-limit.md) | Aliased envelopes; back pressure from a slow store |
| [A violated invariant left its replica serving](violation-leaves-replica-serving.md) | An exit instead of a panic |
| [A running group misled the recovery of its region](running-group-misleads-recovery.md) | An excluded survivor hid a partial commit; a new group prevented the common timestamp |
| [A foreign key was validated by parent rows that a recovery discarded](foreign-key-validated-by-lost-parents.md) | The publication waits for the export of the parents |
| [A stalled frontier made checkpoints grow without limit](stalled-frontier-keeps-outcomes.md) | Early watermarks |
| [A plan called rows lost that a surviving voter had in its log](unapplied-entries-of-a-survivor.md) | The plan names that voter |
| [A repeated recovery certified zero loss that its first run had doubted](repeated-recovery-certifies-loss.md) | The recovery point keeps the frontier. A witness that has started without a proof of its disk counts as missing |
| [A group without witnessed logs was recovered as empty](group-without-witnesses-taken-for-empty.md) | A refusal below the logged frontier |
| [A schema change outlasted a cut again, and stored a row's values in every region](first-test-of-jobs.md) | A rollback after a minute; redacted errors |
| [The original of a moved disk lost the commits of its copy](copy-on-another-machine.md) | A leader alone confirms no suspect disk; a start records its process |
| [A witness at twice its quota dropped entries that it had reported](witness-quota-drops-reported-entries.md) | A full log refuses entries |
| [The zero-loss certificate ignored a gateway's older topology](certificate-ignores-earlier-witnesses.md) | T must follow the last change of the witnesses and of k |
| [A migration failed because of one in another database](migration-fails-beside-other-database.md) | A function belongs to its database; a retry locks the schema version exclusively |
| [A test wrote the topology of a running router](router-test-writes-topology.md) | A data race that failed half of the runs with `-race` |
| [A bounded-stale scan of deleted rows stopped two voters](stale-scan-skips-later-deletions.md) | A fetch keeps the limit on the deletions that it skips |
| [A range move hid a change from a filtered scan](move-hides-change-from-scan.md) | Write skew: the target lacked the version that the scan had matched |
| [A dropped restart lost acknowledged writes](dropped-restart-loses-writes.md) | The transaction keeps the error of a discarded statement |
| [The error of a shared `WITH` query was dropped](shared-query-error-was-dropped.md) | A batched subquery met it for a row that was never read |
| [`UPDATE ... RETURNING` panicked after its commit](returning-at-commit-in-bulk-transaction.md) | Its write made the transaction bulk |
| [One flipped bit in the manifest brought back deleted rows](damaged-manifest-revives-rows.md) | The store is verified before it is opened for writing |
| [A single node without its log ran and answered nothing](missing-log-directory.md) | An only copy exits, and names the missing directory |
| [Damage to a temporary file was committed to every replica](damaged-temporary-file-is-committed.md) | All temporary files are verified by blocks |
| [A witness claimed entries that it could not supply](missing-witness-file.md) | A start verifies the ranges, and a recovery tries the other witnesses |
| [A refresh that waited for an index build stopped its node](refresh-during-index-build.md) | A waiting statement that runs a query is repeated by its session |
| [Recursion through a domain's check overflowed the stack](domain-recursion-overflows-stack.md) | The depth of the real stack is checked, not only an estimate |
| [A spilled composite value could not be read](spilled-composite-value.md) | A file's reader has the field lists of its writer |
| [A grouped view over a table and its parent broke pg_dump](grouped-view-over-parent.md) | The trial catalog keeps the key as a unique index |
| [One update of wide rows exhausted every voter, again at each restart](wide-rows-exhaust-voters.md) | Batches spill to ingested tables, and captures are bounded in bytes |
| [Backups and archives destroyed each other, or hid a gap](backups-share-a-location.md) | Conditional writes; an archive deletes only its own chains, and notices an older copy of its cluster |
| [`ONLY` destroyed the data of partitions, and an upsert swapped their columns](statements-on-partitions-ignore-parent.md) | Statements on a partitioned table use its column order, and respect `ONLY` |
| [A function missed the writes of its caller](stable-call-misses-callers-writes.md) | The first statement below a volatile routine takes a new view |
| [Handlers caught the server's errors, and leaked their own](handlers-catch-server-errors.md) | A timeout arrived as `23505`; a job stored NULL for every date |
| [A variable had the type of another session, or an outdated one](variables-keep-other-types.md) | Pooled activations use the key of plans; variables follow `ALTER TYPE` |
| [A procedure could not commit in a pipeline, and hid its commits](procedure-commits-in-pipeline.md) | `2D000` for `executemany`; `58R01` after a commit |
| [Wrong results for a JSON null, a domain and skipped rows](wrong-results-of-regression-files.md) | Small differences from PostgreSQL |
| [A reboot during the loss of a region discarded region-durable commits](reboot-drops-durable-commits.md) | A global recovery logs the frontier that the gateways had computed |
| [A subscription copied no row of a table that the publisher had rewritten](initial-copy-of-rewritten-table.md) | The copy continues from a new snapshot |
| [A lock moved the snapshot of a transaction that had exported it](exporter-leaves-its-snapshot.md) | Locks keep an exported snapshot |
| [The reads of a function escaped the fast paths](function-reads-escape-fast-paths.md) | Oversold stock and stale cursors; one rule says what an expression may do |
| [An argument of `EXECUTE` lost its writes](execute-argument-loses-writes.md) | It ran as a statement of its own |
| [A forwarded write saw the state of another connection](forwarded-write-has-foreign-state.md) | Custom settings and notification channels of a pooled worker |
| [An index outlived the meaning of its expression](index-outlives-its-expression.md) | Deleted rows returned; a rewrite used two bodies of one function |
| [A schema that the search path named twice made its functions ambiguous](repeated-schema-in-search-path.md) | Each schema is searched once |
| [A built-in function ignores its position in the search path](builtin-ignores-search-path.md) | The earlier schema wins, unless that would lend privileges |
| [An index kept the entry of a row that was deleted during its build](online-build-leaves-entries.md) | Such rows record their entries |
| [An overload that no index calls could not be changed](uncalled-overload-is-a-dependency.md) | Polymorphic arguments and records get their types |
| [An overload that an index called could be replaced](search-path-selects-another-overload.md) | A name that depends on the search path rules out no overload |
| [The status page called tables safe that a recovery would lose](status-misreports-region-loss.md) | The list follows the copies that answer, and not the settings |
| [Locks, recent writes, streams and exported snapshots exceeded the memory limit](accumulated-memory-was-unbounded.md) | Each has a budget or a limit, and the largest consumer reaches its share first |
| [Partitions kept outdated copies of `ttl` and `durability`](partition-copies-parent-parameters.md) | Rows expired under a removed `ttl`; the catalog now looks both up in the ancestors |
| [Row expiry ran by other rules than a statement](expiry-runs-by-other-rules.md) | It has a session of the owner; errors are classified by origin; a pause covers the whole table |
| [Routing a row took time proportional to the number of partitions](partition-routing-is-linear.md) | A binary search of the bounds |
| [Writes of a partition ignored the durability of its parent](copy-ignores-partition-durability.md) | Each row that is routed to a partition applies its durability |
| [A survivor committed on an answer from before a fence](query-answer-outlives-fence.md) | The answers to a query expire with a fence or its timeout |
| [A plan said that an intact voter lacked moved rows](plan-ignores-unapplied-move.md) | It names the unapplied log, which the recovery then applies |
| [A new group kept a dead node as its only standby](new-group-keeps-dead-standby.md) | A silent node is replaced at once while the group has no rows |
| [Statements misread rows during a recovery of the global group](unfinished-global-recovery-misreads.md) | Schema changes and secondary indexes wait for its last commit, as sequences do |
| [A lagging archive omitted a region that was added and dropped meanwhile](archive-omits-dropped-region.md) | A region gets its stream until it has left the topology |
| [Expiry forgot its pause after an attachment or a restore](expiry-forgets-its-pause.md) | A job is tied to the ancestors of its table, and backups have the pauses |
| [A slot and an index kept a dropped region](dropped-region-outlives-its-drop.md) | The drop invalidates the slot, and leaves the repair state |
| [An archive listed empty chains, and hid a failing base backup](archive-status-hides-its-state.md) | It waits for the end of a recovery, and copies the error to its own job |
| [A restore continued across a recovery of the global group](restore-outlives-global-recovery.md) | The recovery fails it, and none starts or ends before that |
| [A feed omitted the old key when `11` became `11.0`](feed-omits-equal-old-key.md) | The comparison includes the text of the value |
| [An assignment to one field or element gave a false `23502`](part-assignment-checks-other-parts.md) | It skips the NULL parts that it has not assigned |
| [A change of the parent ended a partition's own `ttl` or its exemption](partition-loses-own-ttl.md) | Each difference from the parent is recorded |
| [An initial copy deadlocked with the publisher's statements](initial-copy-deadlocks-publisher.md) | It releases each table's lock after that table |
| [A subscription that was restored into its own cluster could be enabled](restored-subscription-is-enabled.md) | A restore clears its cluster |
| [A second region that opened during a unique index build corrupted the index](region-add-breaks-unique-index-build.md) | Whether a build is sorted no longer depends on the regions |
| [A restore succeeded without the rows that a region had lost](restore-outlives-its-region.md) | A recovery or drop of a region fails the restores into it |
| [No restore from the archive of a large schema worked](archive-of-large-schema.md) | The schema in the record of the job is compressed |
| [A recovery did not list the rows that violate a domain](recovery-omits-domains.md) | The check runs the validated constraints of domains |
| [An insert of a slot's changes into another region lost them](slot-function-in-forwarded-write.md) | The effect `irreversible` |
| [A rewrite moved keys to other shards](key-changes-its-shard.md) | Older slots keep the previous encoding of the key |
| [The current LSN covered commits that had yet to begin](current-lsn-in-the-future.md) | It is returned once it has settled |
| [A function that an index called through an inherited search path could be replaced](inherited-search-path-hides-callee.md) | The paths of all callers count |
| [An index missed rows once a name in a quoted body denoted another function](quoted-name-denotes-another-function.md) | Bindings are compared before and after the statement |
| [An index missed rows after a row type in its function changed](body-row-type-changes-meaning.md) | The check follows types through bodies and signatures |
| [A polymorphic function returned a value outside its domain](polymorphic-result-skips-domain.md) | A routine's polymorphic types keep their domain |
| [A function outside an index's search path could not be replaced](function-outside-path-is-a-dependency.md) | The caller's schema counts only under a session's path |
| [A view could not have a `regtype` literal of a temporary table](temporary-regtype-literal-refused.md) | It can, and is dropped with the table |
| [Polymorphic domains made an index of 0.4.0 miss rows](polymorphic-domain-regressions.md) | An immutable routine does not round to a domain |
| [A partition lost its bound with the table that the bound named](partition-loses-its-bound.md) | A bound depends on no object |
| [A cascade could not move a child to another partition](cascade-cannot-move-child.md) | Actions route their rows like an `UPDATE` |
| [A recovery could fill the disk of a survivor](replay-fills-disk.md) | A replay stops at half of the reserve, and is repeated alone |
| [Valid statements failed as mistakes](valid-statements-fail-as-mistakes.md) | `oids = false` is accepted, and absent features get `0A000` |
| [A scenario reported success before its fault](scenario-succeeds-before-its-fault.md) | The mix must continue after the fault |
| [After a global recovery, a padded sequence gave every row the same text](sequence-skip-truncates-padded-text.md) | Strings and short decimals get the narrow distance |
| [A global recovery advanced a sequence past the range of its domain](sequence-skip-exceeds-domain.md) | The default of a domain counts like that of a column |
| [Before `finalize`, a global recovery repeated values that 0.4.0 had returned](mixed-cluster-repeats-sequence-values.md) | The short skip for strings, decimals and domains waits for cluster version 6 |
| [A global recovery advanced a sequence past the column that a routine fills](sequence-skip-exceeds-routine-column.md) | Functions in defaults, and assignments of triggers, count for `integer` columns |
| [The search for a routine's sequences slowed schema changes, and could stop a node](routine-search-scans-every-body.md) | Each body is scanned once, and may end inside an identifier |
| [A recovery left a sequence behind the rows that it kept](sequence-behind-kept-rows.md) | The check advances it, unless that takes most of its range |
| [A backup during a recovery restored a broken index as valid](backup-during-repair.md) | The restored table still awaits its repair |
| [A recovery could not call user-defined functions](recovery-cannot-call-functions.md) | Its expressions run in a copy of the session, in the database of their table |
| [A step back in a cut-off region revived its read leases](step-back-revives-read-lease.md) | Stale reads and commits; such a clock now serves nothing |
| [Many scans of wide rows in one read exhausted a node](scans-of-wide-rows-exhaust-memory.md) | A fetch is bounded across its cursors, and the sampler sizes its reads |
| [Nodes that started together confirmed a region with wrong clocks](joint-start-confirms-wrong-clocks.md) | A reachable quorum of the global group must agree with the clock |
| [A restored dump sold one region's stock everywhere](dump-turns-gateway-region-into-constant.md) | The parser reads the hint for `gateway_region()` |
| [Zero loss was not certified after a witness had been cut off](certificate-withheld-without-cause.md) | Only a lost disk counts, and `sim region-loss` requires the certificate again |
| [A feed omitted and altered changes](feed-infers-operations.md) | Writers record their operations |
| [`test_decoding` sent only net changes of a table in no publication](text-plugin-sends-net-changes.md) | Such a slot makes its database record operations |
| [A publication had the wrong tables, or changes that no subscriber could apply](publication-has-wrong-rows.md) | Ancestors and `UNLOGGED` count, and each changed row needs an identity |
| [A portal returned a row that was committed after its first fetch](portal-sees-later-commit.md) | It waits for the slowest clock, as a cursor does |
| [An interrupted recovery on an excluded node made it a member again](excluded-node-rejoins-by-later-fence.md) | A later fence is no membership for a replica with lost entries |
| [A recovery test could not reach its initial state](read-replica-test-misses-its-state.md) | Two replicas may take all checkpoints a tick apart, so the setup starts another cluster |
| [A bound `FOR UPDATE` query saw a later insert](locking-portal-sees-later-insert.md) | A write starts it first |
| [`'now'` differed from `now()` in a forwarded write](forwarded-write-has-two-times.md) | The gateway and the home each used their own time |
| [A subscription changed other rows than the publisher](subscription-applies-sql-text.md) | Each change locks and writes one row, by its key |
| [A subscription stored children in the wrong region](subscription-misplaces-children.md) | Children move to their parents before the commit |
| [A client's parent did not move a subscription's orphans](client-parent-misses-orphans.md) | The foreign key's descriptor records that it may have orphans |
| [Orphans from before an upgrade were never moved](orphans-before-finalize.md) | `finalize` and a restore search for them |
| [An archive from before the upgrade lacked the pauses of row expiry](upgraded-archive-lacks-pauses.md) | It takes a base backup after `finalize` |
| [The initial copy of a table with rows or a trigger was one transaction](initial-copy-is-one-transaction.md) | It stages the text, and loads that in parts |
| [A resumed copy failed on a row that a trigger had changed](resumed-copy-conflicts-after-trigger.md) | Triggers change no row between its snapshots |
| [A subscription took a round trip for each row of a table with a trigger](subscription-trigger-round-trips.md) | Consecutive changes share a statement and its locks |
| [A second SKIP brought back the first transaction](skipped-transaction-returns.md) | The position after a skipped transaction is stored |
| [A table above 6 GB could not move in](initial-copy-exceeds-transaction.md) | The initial copy commits in parts |
| [Notifications of one node left the order of their commits](notifications-leave-commit-order.md) | Overlapping commits are published by timestamp |
| [An orderly restart disconnected a distant listener](restart-disconnects-listener.md) | A stopping node waits while its followers poll |
| [An unread slot showed `reserved` after a recovery had taken its changes](unread-slot-outlives-recovery.md) | The check of the quotas invalidates it |
| [Restarted voters with wrong clocks served beside the only running node](restarted-quorum-outvotes-serving-clock.md) | A starting clock wins no tie against a serving one |
| [One wrong clock kept the other two nodes from restarting](wrong-clock-blocks-two-of-three.md) | A peer that cannot be confirmed does not count against a quorum |
| [A node with a correct clock did not start beside excluded clocks](excluded-clocks-block-start.md) | The agreement of all serving peers replaces that of a quorum |
| [Long keys made a bulk commit as large as its rows](long-keys-fill-bulk-commit.md) | A chunk grows with its first key |
| [A failing archive raised no problem](failing-archive-raises-no-problem.md) | The problem `archive_stalled` |
| [A recovery committed a transaction that had failed with `40001`](recovery-commits-refused-transaction.md) | A leader logs its commit index, which limits the survivors. No fix exists if it is lost |
| [The documented ways in and out failed](documented-moves-fail.md) | The pages have the missing steps, and run as tests |
| [Any trigger made a load look up one parent at a time](trigger-serializes-parent-lookups.md) | Only an active `BEFORE` trigger does |
| [A feed reverted an escrow update](identical-update-reverts-escrow.md) | An update that changed no value was sent after it, with the earlier row |
| [Repeated updates of one row were quadratic in a bulk transaction](repeated-updates-of-a-spilled-row.md) | A lookup read every spilled entry of its key |
| [A recovery discarded entries that an unreachable witness had reported](recovery-ignores-reported-entries.md) | It waits for that witness |
| [Verdicts on the suspected losses and wrong answers of 0.4.0](verdicts-on-suspicions.md) | One row for each suspicion |
| [Verdicts on the stalls, crashes and false errors of 0.4.0](verdicts-on-stalls-and-false-errors.md) | One row for each claim; many were not reached |
| [`EXECUTE` was checked only in plans, and there for too much](execute-checked-only-in-plans.md) | Each call checks it, unless its statement has |
| [A role's code ran with another role's privileges](code-runs-as-another-role.md) | Bound names, restricted operations, and the least privileged owner |
| [Loops over input ignored a cancellation](loops-ignore-cancellation.md) | Domain checks, text search, GIN entries and `format` poll |
| [A backup's key and credentials stayed on every disk](backup-secrets-stay-on-disks.md) | The record has them sealed, with a key that each node erases |
| [A receipt took unreplicated rows to other regions](receipt-exports-unreplicated-rows.md) | Such a reply is not logged |
| [An archive contained the rows of temporary tables](archive-has-temporary-rows.md) | Their keys identify them |
| [An update that changed no value filled the disks of its voters](operation-records-fill-the-disk.md) | Operation records that hold a row count as growth |
| [A migration made a feed send NULL for a dropped column](backfill-sends-dropped-column.md) | Each backfilled row of a published table has a record |
| [The driver withheld the offered load](driver-withholds-offered-load.md) | Pools stopped growing, and the timeout included the wait for a connection |
| [A test's COPY stopped virtual time](copy-stops-virtual-time.md) | Tests use one helper that waits on no mutex |
| [A node that lost CPU time throttled its whole region](slow-node-throttles-region.md) | Admission for each node; a starved leader hands over |
| [No node found its network slow at cluster version 6](probe-replies-were-dropped.md) | Heartbeats and probes share one decoder |
| [A witness retained entries that every standby had made durable](witness-retains-covered-entries.md) | It asks for checkpoints until it has released them |
| [The global leadership could return in two transfers](global-leadership-returns-twice.md) | An optional transfer waits one redial interval for the first voter |
| [A reference PostgreSQL server could lose its port](reference-server-loses-its-port.md) | The port stays in `TIME_WAIT` until the server binds it |
| [A leader in another region got unlimited work](distant-leader-gets-unlimited-work.md) | A window of calls for each leader |
| [A sale's holds starved the steps that end them](holds-starve-their-outcomes.md) | Commit records arrive in batches, and logged holds queue for the mutex |
| [Calls that waited for a lock filled a leader's window](lock-waiters-filled-windows.md) | They leave it once the leader answers in time and ends none of them |
| [Cancelled waiters filled an admission window](cancelled-waiters-filled-window.md) | A cancelled waiter leaves its queue, and gives its reservation back |
| [A waiting bulk transaction deadlocked with the holder of its row](bulk-waiter-blocked-its-holder.md) | A request locks only the keys before the awaited one |
| [A range move stalled blocks with learned span locks](move-stalls-learned-span-locks.md) | A move no longer takes them for bulk transactions; partly open |
| [A range move failed a reader with a learned lock](move-fails-reader-with-learned-lock.md) | Reads at a former owner take no optional locks |
| [Admission windows wasted a leader's capacity](windows-waste-capacity.md) | Replication is no queue, admissions count at once, and refusals cannot shrink the quota |
| [A storm of logins let few of them finish](storm-of-logins.md) | Logins are paced, the newest first |
| [Stored text changed its meaning with a table or type](stored-names-rebind.md) | A change compares the bindings before and after, and spells the earlier ones out |
| [A stored `regtype` or `regproc` literal followed its name](stored-object-literals.md) | It holds the OID, and blocks the drop of its object |
| [A cascading truncation stopped a subscription](truncation-stops-subscription.md) | Only a child outside the publisher's statement refuses it |
| [A healthy cluster counted progress as unavailability](progress-counted-as-unavailability.md) | Scans, large replies and planned transfers give evidence of progress |
| [A slow node took its leadership back](slow-node-takes-leadership-back.md) | The leader compares its voters; slowness is found sooner |
| [Functions and views ignored `unavailable_timeout`](internal-transactions-ignore-timeout.md) | The session's context carries it |
| [A bulk write of global rows stopped reads everywhere](global-bulk-write-stops-reads.md) | Its rate follows the lag of all nodes |
| [A leader ignored a follower's smaller memory limit](leader-ignores-smaller-follower.md) | The follower reports its share |
| [One full disk invalidated a slot](full-disk-invalidates-slot.md) | The node discards only its own copy |
| [Keys of unreplicated rows left their region](unreplicated-keys-leave-region.md) | Checkpoints are encrypted; range boundaries remain |
| [Helper goroutines had no panic boundary](goroutines-without-boundary.md) | A panic fails their subscription, slot, lock, listeners or restore |
| [The clock check doubled `unavailable_timeout`](suspension-check-doubles-timeout.md) | It waits within the deadline of its statement |
| [Rows expired while a dump loaded](rows-expire-while-dump-loads.md) | Expiry awaits the dump's foreign keys and triggers |
| [`COPY` split a value at a stray carriage return](copy-splits-value-at-carriage-return.md) | One column cannot mix a lone CR with newlines |
| [A dump had objects before those that they need](dump-lacks-dependencies.md) | `pg_depend` has the rows of partitions' triggers, domains, routines and partition keys |
| [The unfetched rows of a routine have side effects](unfetched-rows-have-side-effects.md) | Such a cursor is refused; sets remain open |
| [Two false errors of replica identities](false-errors-of-replica-identities.md) | A query's first statement waits for an online change, and a routine's validation skips the check |
| [A routine's cursor was refused for writes that PostgreSQL makes too](cursor-refused-for-required-writes.md) | One fetch suffices where PostgreSQL computes all rows |
| [A cascade fires the statement triggers of partitions](cascade-fires-partition-statement-triggers.md) | Open |
| [The progress of one scan extended the timeouts of later statements](progress-outlives-its-attempt.md) | Each attempt begins without evidence |
| [A resumed backup needed the key of a region that was gone](checkpoint-outlives-its-key.md) | Its checkpoints are files in its location |
| [A second escrow update of a row panicked while its transaction spilled](spill-clears-earlier-delta.md) | The earlier entry is copied |
| [The loser of a race for a key repeated its deadlock for 53 s](key-race-repeats-through-hold.md) | After one release, it waits for the key alone |
| [Retries during a transfer approached the deadline without reaching it](retries-in-transfer-never-end.md) | The delay is at least 1 ms |
| [A waiter for a table lock is refused 2 s late in a cut-off region](table-lock-waiter-refused-late.md) | Open |
