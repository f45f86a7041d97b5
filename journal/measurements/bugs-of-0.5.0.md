# The bugs between 0.4.0 and 0.5.0

Models found all of these. "Fixed" means that the reported case passes; some entries list narrower cases that remain. The 165 fixed entries include bugs of tests and tools,
and bugs that other fixes caused and no release had. [The known issues](../../docs/known-issues.md) have the open ones, and [the suspicions](../bugs/verdicts-on-suspicions.md) their own verdicts.

## What the fixes cost

Each entry has its own cost. These are the ones that users are likely to notice.

| Fix | Cost | Measured |
| --- | --- | --- |
| All together | [CPU time per checkout](cost-of-fixes-after-0.4.0.md), and [the sustained rates](../../docs/performance.md#sustained-rate) | Yes |
| [Operation records](../design/operation-records.md#cost) | 3 to 12% more CPU time per checkout with a publication | Three runs |
| [Memory budgets](../bugs/accumulated-memory-was-unbounded.md) | Under a small `GOMEMLIMIT`, a bulk load fell from about 45 to 15 MB/s | On a shared machine |
| [Admission windows](../bugs/distant-leader-gets-unlimited-work.md) | A later statement or `COMMIT` can get `53000`. A saturated gateway refuses after up to 3 s | [Three runs](overload-against-0.4.0.md) |
| [Unique index builds in one region](../bugs/region-add-breaks-unique-index-build.md) | 3.3 s instead of 1.2 s for 500,000 rows | One run |
| [The suspension check](../design/suspension-check.md), if enabled | The p99 of a product page rose from 3.4 to 6.3 ms with zones | Yes |
| [Portals with a row limit](../bugs/portal-sees-later-commit.md) | One more clock bound before a large result | Calculated |
| [Moves past learned span locks](../bugs/move-stalls-learned-span-locks.md) | A block that writes across the move gets `40001` | Seen in every such block |
| [Turns on a hot row](../bugs/hot-row-refused-every-retry.md) | An application that retries `53400` stops that row for about 0.5 s of every 2 s | See the entry |
| [Bounded lock queues](../bugs/lock-queue-grew-without-limit.md) | Beyond 32 waiters and 2 s of work, `53000` | No |
| [Indexes that agree with their tables](../bugs/index-outlives-its-expression.md) | Some harmless changes of functions and types get `2BP01` | No |
| [Domains of polymorphic functions](../bugs/polymorphic-domain-regressions.md) | A literal argument is checked that PostgreSQL skips by inlining, and 0.4.0 accepted | No |
| [Schema changes that need a search path](../bugs/fill-follows-writer-search-path.md) | The table's writers wait for them | No |
| [Handlers](../bugs/handlers-catch-server-errors.md) | They cannot catch the errors of the server, such as `58R01` | No |
| [Expiry during a load](../bugs/rows-expire-while-dump-loads.md) | After a partial load no row expires until a `RESET`. 0.4.0 refuses such a dump | No |
| [Checked manifests](../bugs/damaged-manifest-revives-rows.md) | One more sync for each flush or compaction | Within the first row |
| Cluster version 6 | [Some fixes wait for `finalize`](../../docs/upgrading-from-0.4.md#fixes-that-wait-for-finalize), after which 0.4.0 cannot open the data | |

## Verdicts

| Bug | Verdict | What remains |
| --- | --- | --- |
| [A recovery committed a transaction that had failed with `40001`](../bugs/recovery-commits-refused-transaction.md) | Fixed in part | No survivor can tell if the entry's leader is lost |
| [A recovery left a sequence behind the rows that it kept](../bugs/sequence-behind-kept-rows.md) | Fixed in part | Not for a sequence that no integer column uses |
| [A recovery's fill ignored the restart of a sequence](../bugs/repeated-fill-ignores-restart.md) | Fixed in part | Not if the sequence was also dropped |
| [The unfetched rows of a routine have side effects](../bugs/unfetched-rows-have-side-effects.md) | Fixed in part | Most such cursors are refused. Sets remain |
| [An index missed rows after a row type in its function changed](../bugs/body-row-type-changes-meaning.md) | Fixed in part | Not for type names that are built at run time |
| [A polymorphic function returned a value outside its domain](../bugs/polymorphic-result-skips-domain.md) | Fixed in part | Undone for immutable functions of domains with a length, since indexes of 0.4.0 missed rows |
| [Keys of unreplicated rows left their region](../bugs/unreplicated-keys-leave-region.md) | Fixed in part | Range boundaries remain |
| [A cascade could not move a child to another partition](../bugs/cascade-cannot-move-child.md) | Fixed in part | Not if only a trigger or the parent's region changes the key |
| [A global recovery advanced a sequence past the column that a routine fills](../bugs/sequence-skip-exceeds-routine-column.md) | Fixed in part | Not for an `INSERT` in a function |
| [A deferred hold deadlocked although lines were sorted](../bugs/deferred-hold-deadlock.md) | Fixed in part | Some orders of locks remain |
| [A range move stalled blocks with learned span locks](../bugs/move-stalls-learned-span-locks.md) | Fixed in part | Two bulk transactions still stall |
| [A range move failed a reader with a learned lock](../bugs/move-fails-reader-with-learned-lock.md) | Fixed in part | 2 of 565 readers still got `40001` under constant moves, for an unknown reason |
| [A healthy cluster counted progress as unavailability](../bugs/progress-counted-as-unavailability.md) | Fixed in part | Large replies under packet loss remain |
| [A leader in another region got unlimited work](../bugs/distant-leader-gets-unlimited-work.md) | Fixed in part | [The goals under overload are missed](overload-against-0.4.0.md) |
| [A refused load kept its disk space](../bugs/refused-load-keeps-disk-space.md) | Fixed in part | Level 0 remains |
| [The documented ways in and out failed](../bugs/documented-moves-fail.md) | Fixed in part | The guides were corrected. Filling `region_from` in existing rows stops their writers |
| [A suspended machine reads stale rows](../design/suspension-check.md) | Tried and failed | The check misses the objective of local reads, and so is off by default |
| [Goodput at four times the capacity, and prompt refusals](../design/admission-control.md#goodput-or-prompt-refusals) | Tried and failed | The first design was worse than 0.4.0, and the second misses the goal |
| [A lock on a hot row admits a reservation](../design/lock-scheduler.md#why-a-lock-on-a-hot-row-still-admits-a-reservation) | Tried and failed | Any such lock either waits for the WAN or can be lost |
| [Old reports of wrong stock and half a commit](../bugs/verdicts-on-suspicions.md#transactions-and-clocks) | Tried and failed | Two seeds and one history of earlier releases did not repeat, and are not explained |
| [A machine restored with its memory, a recovery of a cut-off minority, sequences after it, and a drifting region](../../docs/known-issues.md#lost-data-and-wrong-answers) | No fix exists | Each has a checked argument |
| [A cascade fires the statement triggers of partitions](../bugs/cascade-fires-partition-statement-triggers.md) | Not reached | A wrong result |
| [`finalize` rolls back some online schema changes](../bugs/finalize-rolls-back-online-change.md) | Not reached | A false error |
| [Remote workers without `SKIP LOCKED` queue without limit](../bugs/remote-workers-queue-without-limit.md) | Not reached | Waits of over 90 s |
| [A waiting `LOCK TABLE` is refused late in a cut](../bugs/table-lock-waiter-refused-late.md) | Not reached | After 7.1 s instead of 5 |
| [Reads stall for 1 s in a global failover](../design/skipped-holds.md) | Not reached | A design exists, and was not built |
| [Stalls and false errors](../bugs/verdicts-on-stalls-and-false-errors.md) | Not reached | Bulk transactions, lock orders, scans, waits during a cut, and the other rows so marked |
| [Locks, recent writes, streams and exported snapshots exceeded the memory limit](../bugs/accumulated-memory-was-unbounded.md) | Fixed | |
| [An archive contained the rows of temporary tables](../bugs/archive-has-temporary-rows.md) | Fixed | |
| [No restore from the archive of a large schema worked](../bugs/archive-of-large-schema.md) | Fixed | |
| [A lagging archive omitted a region that was added and dropped meanwhile](../bugs/archive-omits-dropped-region.md) | Fixed | |
| [An archive listed empty chains, and hid a failing base backup](../bugs/archive-status-hides-its-state.md) | Fixed | |
| [A migration made a feed send NULL for a dropped column](../bugs/backfill-sends-dropped-column.md) | Fixed | |
| [A backup during a recovery restored a broken index as valid](../bugs/backup-during-repair.md) | Fixed | |
| [A backup's key and credentials stayed on every disk](../bugs/backup-secrets-stay-on-disks.md) | Fixed | |
| [Backups and archives destroyed each other, or hid a gap](../bugs/backups-share-a-location.md) | Fixed | |
| [A built-in function ignores its position in the search path](../bugs/builtin-ignores-search-path.md) | Fixed | |
| [A waiting bulk transaction deadlocked with the holder of its row](../bugs/bulk-waiter-blocked-its-holder.md) | Fixed | |
| [One busy group stopped the others of its node](../bugs/busy-group-stops-node.md) | Fixed | |
| [Cancelled waiters filled an admission window](../bugs/cancelled-waiters-filled-window.md) | Fixed | |
| [Zero loss was not certified after a witness had been cut off](../bugs/certificate-withheld-without-cause.md) | Fixed | |
| [A resumed backup needed the key of a region that was gone](../bugs/checkpoint-outlives-its-key.md) | Fixed | |
| [A foreign key check stopped the inserts of other children](../bugs/child-search-stopped-other-inserts.md) | Fixed | |
| [A client's parent did not move a subscription's orphans](../bugs/client-parent-misses-orphans.md) | Fixed | |
| [A role's code ran with another role's privileges](../bugs/code-runs-as-another-role.md) | Fixed | |
| [Writes of a partition ignored the durability of its parent](../bugs/copy-ignores-partition-durability.md) | Fixed | |
| [`COPY` of a query that writes starved](../bugs/copy-of-writing-query-starves.md) | Fixed | |
| [`COPY` split a value at a stray carriage return](../bugs/copy-splits-value-at-carriage-return.md) | Fixed | |
| [A test's COPY stopped virtual time](../bugs/copy-stops-virtual-time.md) | Fixed | |
| [The current LSN covered commits that had yet to begin](../bugs/current-lsn-in-the-future.md) | Fixed | |
| [A routine's cursor was refused for writes that PostgreSQL makes too](../bugs/cursor-refused-for-required-writes.md) | Fixed | |
| [One flipped bit in the manifest brought back deleted rows](../bugs/damaged-manifest-revives-rows.md) | Fixed | |
| [Damage to a temporary file was committed to every replica](../bugs/damaged-temporary-file-is-committed.md) | Fixed | |
| [Recursion through a domain's check overflowed the stack](../bugs/domain-recursion-overflows-stack.md) | Fixed | |
| [The driver withheld the offered load](../bugs/driver-withholds-offered-load.md) | Fixed | |
| [A slot and an index kept a dropped region](../bugs/dropped-region-outlives-its-drop.md) | Fixed | |
| [A dropped restart lost acknowledged writes](../bugs/dropped-restart-loses-writes.md) | Fixed | |
| [A dump had objects before those that they need](../bugs/dump-lacks-dependencies.md) | Fixed | |
| [A restored dump sold one region's stock everywhere](../bugs/dump-turns-gateway-region-into-constant.md) | Fixed | |
| [A region's drop and a schema change stalled after a bulk deletion](../bugs/emptiness-check-passes-one-deleted-row.md) | Fixed | |
| [A node with a correct clock did not start beside excluded clocks](../bugs/excluded-clocks-block-start.md) | Fixed | |
| [An interrupted recovery on an excluded node made it a member again](../bugs/excluded-node-rejoins-by-later-fence.md) | Fixed | |
| [An argument of `EXECUTE` lost its writes](../bugs/execute-argument-loses-writes.md) | Fixed | |
| [`EXECUTE` was checked only in plans, and there for too much](../bugs/execute-checked-only-in-plans.md) | Fixed | |
| [Expiry forgot its pause after an attachment or a restore](../bugs/expiry-forgets-its-pause.md) | Fixed | |
| [Row expiry ran by other rules than a statement](../bugs/expiry-runs-by-other-rules.md) | Fixed | |
| [A lock moved the snapshot of a transaction that had exported it](../bugs/exporter-leaves-its-snapshot.md) | Fixed | |
| [A failing archive raised no problem](../bugs/failing-archive-raises-no-problem.md) | Fixed | |
| [Two false errors of replica identities](../bugs/false-errors-of-replica-identities.md) | Fixed | |
| [A feed omitted and altered changes](../bugs/feed-infers-operations.md) | Fixed | |
| [A feed omitted the old key when `11` became `11.0`](../bugs/feed-omits-equal-old-key.md) | Fixed | |
| [A writer fills an added column under its own search path](../bugs/fill-follows-writer-search-path.md) | Fixed | |
| [A forwarded write saw the state of another connection](../bugs/forwarded-write-has-foreign-state.md) | Fixed | |
| [`'now'` differed from `now()` in a forwarded write](../bugs/forwarded-write-has-two-times.md) | Fixed | |
| [One full disk invalidated a slot](../bugs/full-disk-invalidates-slot.md) | Fixed | |
| [A function outside an index's search path could not be replaced](../bugs/function-outside-path-is-a-dependency.md) | Fixed | |
| [The reads of a function escaped the fast paths](../bugs/function-reads-escape-fast-paths.md) | Fixed | |
| [A bulk write of global rows stopped reads everywhere](../bugs/global-bulk-write-stops-reads.md) | Fixed | |
| [The global leadership could return in two transfers](../bugs/global-leadership-returns-twice.md) | Fixed | |
| [Helper goroutines had no panic boundary](../bugs/goroutines-without-boundary.md) | Fixed | |
| [A grouped view over a table and its parent broke pg_dump](../bugs/grouped-view-over-parent.md) | Fixed | |
| [Handlers caught the server's errors, and leaked their own](../bugs/handlers-catch-server-errors.md) | Fixed | |
| [A sale's holds starved the steps that end them](../bugs/holds-starve-their-outcomes.md) | Fixed | |
| [A hot row refused every retry](../bugs/hot-row-refused-every-retry.md) | Fixed | |
| [A feed reverted an escrow update](../bugs/identical-update-reverts-escrow.md) | Fixed | |
| [An index outlived the meaning of its expression](../bugs/index-outlives-its-expression.md) | Fixed | |
| [A function that an index called through an inherited search path could be replaced](../bugs/inherited-search-path-hides-callee.md) | Fixed | |
| [An initial copy deadlocked with the publisher's statements](../bugs/initial-copy-deadlocks-publisher.md) | Fixed | |
| [A table above 6 GB could not move in](../bugs/initial-copy-exceeds-transaction.md) | Fixed | |
| [The initial copy of a table with rows or a trigger was one transaction](../bugs/initial-copy-is-one-transaction.md) | Fixed | |
| [A subscription copied no row of a table that the publisher had rewritten](../bugs/initial-copy-of-rewritten-table.md) | Fixed | |
| [Inserts failed while a column with a function in its default was added](../bugs/inserts-fail-during-default-with-function.md) | Fixed | |
| [Functions and views ignored `unavailable_timeout`](../bugs/internal-transactions-ignore-timeout.md) | Fixed | |
| [Nodes that started together confirmed a region with wrong clocks](../bugs/joint-start-confirms-wrong-clocks.md) | Fixed | |
| [A rewrite moved keys to other shards](../bugs/key-changes-its-shard.md) | Fixed | |
| [The loser of a race for a key repeated its deadlock for 53 s](../bugs/key-race-repeats-through-hold.md) | Fixed | |
| [A leader ignored a follower's smaller memory limit](../bugs/leader-ignores-smaller-follower.md) | Fixed | |
| [A lock queue grew without limit](../bugs/lock-queue-grew-without-limit.md) | Fixed | |
| [Calls that waited for a lock filled a leader's window](../bugs/lock-waiters-filled-windows.md) | Fixed | |
| [A bound `FOR UPDATE` query saw a later insert](../bugs/locking-portal-sees-later-insert.md) | Fixed | |
| [Long keys made a bulk commit as large as its rows](../bugs/long-keys-fill-bulk-commit.md) | Fixed | |
| [Loops over input ignored a cancellation](../bugs/loops-ignore-cancellation.md) | Fixed | |
| [A single node without its log ran and answered nothing](../bugs/missing-log-directory.md) | Fixed | |
| [A witness claimed entries that it could not supply](../bugs/missing-witness-file.md) | Fixed | |
| [Before `finalize`, a global recovery repeated values that 0.4.0 had returned](../bugs/mixed-cluster-repeats-sequence-values.md) | Fixed | |
| [A range move hid a change from a filtered scan](../bugs/move-hides-change-from-scan.md) | Fixed | |
| [A new group kept a dead node as its only standby](../bugs/new-group-keeps-dead-standby.md) | Fixed | |
| [Notifications of one node left the order of their commits](../bugs/notifications-leave-commit-order.md) | Fixed | |
| [A large `NOTIFY` delayed all others](../bugs/notifications-times-listeners.md) | Fixed | |
| [An index kept the entry of a row that was deleted during its build](../bugs/online-build-leaves-entries.md) | Fixed | |
| [An update that changed no value filled the disks of its voters](../bugs/operation-records-fill-the-disk.md) | Fixed | |
| [Orphans from before an upgrade were never moved](../bugs/orphans-before-finalize.md) | Fixed | |
| [An assignment to one field or element gave a false `23502`](../bugs/part-assignment-checks-other-parts.md) | Fixed | |
| [Partitions kept outdated copies of `ttl` and `durability`](../bugs/partition-copies-parent-parameters.md) | Fixed | |
| [A partition lost its bound with the table that the bound named](../bugs/partition-loses-its-bound.md) | Fixed | |
| [A change of the parent ended a partition's own `ttl` or its exemption](../bugs/partition-loses-own-ttl.md) | Fixed | |
| [Routing a row took time proportional to the number of partitions](../bugs/partition-routing-is-linear.md) | Fixed | |
| [Long transactions multiplied the cost of every flush](../bugs/pins-multiply-flush-cost.md) | Fixed | |
| [A plan said that an intact voter lacked moved rows](../bugs/plan-ignores-unapplied-move.md) | Fixed | |
| [Polymorphic domains made an index of 0.4.0 miss rows](../bugs/polymorphic-domain-regressions.md) | Fixed | |
| [A portal returned a row that was committed after its first fetch](../bugs/portal-sees-later-commit.md) | Fixed | |
| [No node found its network slow at cluster version 6](../bugs/probe-replies-were-dropped.md) | Fixed | |
| [A procedure could not commit in a pipeline, and hid its commits](../bugs/procedure-commits-in-pipeline.md) | Fixed | |
| [The progress of one scan extended the timeouts of later statements](../bugs/progress-outlives-its-attempt.md) | Fixed | |
| [A publication had the wrong tables, or changes that no subscriber could apply](../bugs/publication-has-wrong-rows.md) | Fixed | |
| [A survivor committed on an answer from before a fence](../bugs/query-answer-outlives-fence.md) | Fixed | |
| [A queue stayed collapsed after a burst](../bugs/queue-collapses-after-burst.md) | Fixed | |
| [An index missed rows once a name in a quoted body denoted another function](../bugs/quoted-name-denotes-another-function.md) | Fixed | |
| [A recovery test could not reach its initial state](../bugs/read-replica-test-misses-its-state.md) | Fixed | |
| [A reboot during the loss of a region discarded region-durable commits](../bugs/reboot-drops-durable-commits.md) | Fixed | |
| [A receipt took unreplicated rows to other regions](../bugs/receipt-exports-unreplicated-rows.md) | Fixed | |
| [A recovery could not call user-defined functions](../bugs/recovery-cannot-call-functions.md) | Fixed | |
| [A recovery discarded entries that an unreachable witness had reported](../bugs/recovery-ignores-reported-entries.md) | Fixed | |
| [A recovery did not list the rows that violate a domain](../bugs/recovery-omits-domains.md) | Fixed | |
| [A reference PostgreSQL server could lose its port](../bugs/reference-server-loses-its-port.md) | Fixed | |
| [A refresh that waited for an index build stopped its node](../bugs/refresh-during-index-build.md) | Fixed | |
| [A second region that opened during a unique index build corrupted the index](../bugs/region-add-breaks-unique-index-build.md) | Fixed | |
| [Recoveries from a backup gave several rows one value of a sequence](../bugs/repeated-fills-repeat-sequence-values.md) | Fixed | |
| [A schema that the search path named twice made its functions ambiguous](../bugs/repeated-schema-in-search-path.md) | Fixed | |
| [Repeated updates of one row were quadratic in a bulk transaction](../bugs/repeated-updates-of-a-spilled-row.md) | Fixed | |
| [A recovery could fill the disk of a survivor](../bugs/replay-fills-disk.md) | Fixed | |
| [An orderly restart disconnected a distant listener](../bugs/restart-disconnects-listener.md) | Fixed | |
| [Restarted voters with wrong clocks served beside the only running node](../bugs/restarted-quorum-outvotes-serving-clock.md) | Fixed | |
| [A restore continued across a recovery of the global group](../bugs/restore-outlives-global-recovery.md) | Fixed | |
| [A restore succeeded without the rows that a region had lost](../bugs/restore-outlives-its-region.md) | Fixed | |
| [A subscription that was restored into its own cluster could be enabled](../bugs/restored-subscription-is-enabled.md) | Fixed | |
| [A resumed copy failed on a row that a trigger had changed](../bugs/resumed-copy-conflicts-after-trigger.md) | Fixed | |
| [Retries during a transfer approached the deadline without reaching it](../bugs/retries-in-transfer-never-end.md) | Fixed | |
| [`UPDATE ... RETURNING` panicked after its commit](../bugs/returning-at-commit-in-bulk-transaction.md) | Fixed | |
| [A test wrote the topology of a running router](../bugs/router-test-writes-topology.md) | Fixed | |
| [The search for a routine's sequences slowed schema changes, and could stop a node](../bugs/routine-search-scans-every-body.md) | Fixed | |
| [Rows expired while a dump loaded](../bugs/rows-expire-while-dump-loads.md) | Fixed | |
| [Many scans of wide rows in one read exhausted a node](../bugs/scans-of-wide-rows-exhaust-memory.md) | Fixed | |
| [A scenario reported success before its fault](../bugs/scenario-succeeds-before-its-fault.md) | Fixed | |
| [An overload that an index called could be replaced](../bugs/search-path-selects-another-overload.md) | Fixed | |
| [A global recovery advanced a sequence past the range of its domain](../bugs/sequence-skip-exceeds-domain.md) | Fixed | |
| [After a global recovery, a padded sequence gave every row the same text](../bugs/sequence-skip-truncates-padded-text.md) | Fixed | |
| [The error of a shared `WITH` query was dropped](../bugs/shared-query-error-was-dropped.md) | Fixed | |
| [A second SKIP brought back the first transaction](../bugs/skipped-transaction-returns.md) | Fixed | |
| [An insert of a slot's changes into another region lost them](../bugs/slot-function-in-forwarded-write.md) | Fixed | |
| [A slow node took its leadership back](../bugs/slow-node-takes-leadership-back.md) | Fixed | |
| [A node that lost CPU time throttled its whole region](../bugs/slow-node-throttles-region.md) | Fixed | |
| [A sold-out row refused the commit of the other lines](../bugs/sold-out-row-refused-commit.md) | Fixed | |
| [A second escrow update of a row panicked while its transaction spilled](../bugs/spill-clears-earlier-delta.md) | Fixed | |
| [A spilled composite value could not be read](../bugs/spilled-composite-value.md) | Fixed | |
| [A function missed the writes of its caller](../bugs/stable-call-misses-callers-writes.md) | Fixed | |
| [A bounded-stale scan of deleted rows stopped two voters](../bugs/stale-scan-skips-later-deletions.md) | Fixed | |
| [`ONLY` destroyed the data of partitions, and an upsert swapped their columns](../bugs/statements-on-partitions-ignore-parent.md) | Fixed | |
| [The status page called tables safe that a recovery would lose](../bugs/status-misreports-region-loss.md) | Fixed | |
| [A step back in a cut-off region revived its read leases](../bugs/step-back-revives-read-lease.md) | Fixed | |
| [Stored text changed its meaning with a table or type](../bugs/stored-names-rebind.md) | Fixed | |
| [A stored `regtype` or `regproc` literal followed its name](../bugs/stored-object-literals.md) | Fixed | |
| [A storm of logins let few of them finish](../bugs/storm-of-logins.md) | Fixed | |
| [A subscription changed other rows than the publisher](../bugs/subscription-applies-sql-text.md) | Fixed | |
| [A subscription stored children in the wrong region](../bugs/subscription-misplaces-children.md) | Fixed | |
| [A subscription took a round trip for each row of a table with a trigger](../bugs/subscription-trigger-round-trips.md) | Fixed | |
| [The clock check doubled `unavailable_timeout`](../bugs/suspension-check-doubles-timeout.md) | Fixed | |
| [A view could not have a `regtype` literal of a temporary table](../bugs/temporary-regtype-literal-refused.md) | Fixed | |
| [`test_decoding` sent only net changes of a table in no publication](../bugs/text-plugin-sends-net-changes.md) | Fixed | |
| [Any trigger made a load look up one parent at a time](../bugs/trigger-serializes-parent-lookups.md) | Fixed | |
| [A cascading truncation stopped a subscription](../bugs/truncation-stops-subscription.md) | Fixed | |
| [An overload that no index calls could not be changed](../bugs/uncalled-overload-is-a-dependency.md) | Fixed | |
| [Statements misread rows during a recovery of the global group](../bugs/unfinished-global-recovery-misreads.md) | Fixed | |
| [An unread slot showed `reserved` after a recovery had taken its changes](../bugs/unread-slot-outlives-recovery.md) | Fixed | |
| [An archive from before the upgrade lacked the pauses of row expiry](../bugs/upgraded-archive-lacks-pauses.md) | Fixed | |
| [Valid statements failed as mistakes](../bugs/valid-statements-fail-as-mistakes.md) | Fixed | |
| [A variable had the type of another session, or an outdated one](../bugs/variables-keep-other-types.md) | Fixed | |
| [One update of wide rows exhausted every voter, again at each restart](../bugs/wide-rows-exhaust-voters.md) | Fixed | |
| [Admission windows wasted a leader's capacity](../bugs/windows-waste-capacity.md) | Fixed | |
| [A witness retained entries that every standby had made durable](../bugs/witness-retains-covered-entries.md) | Fixed | |
| [One wrong clock kept the other two nodes from restarting](../bugs/wrong-clock-blocks-two-of-three.md) | Fixed | |
| [Wrong results for a JSON null, a domain and skipped rows](../bugs/wrong-results-of-regression-files.md) | Fixed | |
