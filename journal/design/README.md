# Design decisions

## Transactions

| Entry | Subject |
| --- | --- |
| [Fences, rounds and watermarks](commit-protocol.md) | Where the commit protocols save a log write or a message, and their state machine |
| [State machines and a host in place of one replica package](core-layout.md) | Separating protocol logic from I/O |
| [Cross-region commit: the global log, or two-phase commit between the regions](direct-commit.md) | Both designs compared on the shop |
| [The export frontier, and commits that survive their region](export-frontier.md) | Where global commits wait for other regions to have a log, and what that costs |
| [One deadline for a statement](statement-deadline.md) | What counts toward `unavailable_timeout` |
| [Guards are reads](guards-are-reads.md) | How stock was oversold, and the rule that prevents it |
| [Reads below prepares](reads-below-prepares.md) | When a query need not wait for a commit, with a proof |
| [Fresh reads at followers](follower-reads.md) | Reads that stay in their zone and wait for no commit, with a proof |
| [The outcome of a forwarded write](forward-receipts.md) | Receipts in the log instead of `40003` |
| [Queries that skip a hold while the global log is stalled](skipped-holds.md) | A model, two faults of the first design, and why it is not built |
| [Fewer calls between gateway and leader](assumed-absence.md) | Inserts that skip their lock request |
| [Bulk transactions and repricing](bulk-transactions.md) | Changing 2 million rows atomically |
| [Price changes beside checkouts and reads](price-changes.md) | Starved checkouts, and many small global transactions |
| [Reads while another region is cut off](partitioned-reads.md) | Stale reads and unique lookups during a partition |

## Contention

| Entry | Subject |
| --- | --- |
| [Exclusive locks on hot rows](hot-row-locks.md) | Two designs of the lock queue, and the gain of each rule |
| [The order of lock queues, and one budget for a group](lock-queue-order.md) | What ordinary checkouts waited for; ranks; races for a unique key |
| [One lock scheduler](lock-scheduler.md) | Classes, backfilling and one aging rule; why a lock on a hot row can be lost |
| [Turns for refused locks](lock-turns.md) | Why a retry of `53400` waits at its gateway |
| [Aligned cross-region commits](aligned-commits.md) | Why blocks that lock several hot rows delayed all checkouts |
| [Three waits without end](lock-liveness.md) | A starved span lock, a hidden deadlock and a spinning victim |
| [Learned locks that harm no other transaction](optional-locks.md) | Four feedback loops, and blocks that only read |
| [Escrow for the updates that applications write](wider-escrow.md) | Holds with assignments, `CHECK`, partial indexes and `RETURNING` |
| [Escrow for joins and key lists](escrow-for-joins.md) | Holds for a checkout in one statement |
| [Deferred holds and repeated scans](deferred-holds.md) | Removing the round trips of a checkout, and why no cache of scarce rows |
| [Deferring a hold from a bound on its counter](bounded-counters.md) | The calls of a checkout by kind, and updates that make none |
| [Reads that a follower will refuse](follower-refusals.md) | Sending the queries of hot rows straight to the leader |
| [50,000 reservations a second on five rows](flash-sale.md) | The limits of one leader, and combining equal updates |
| [SKIP LOCKED under serializability](skip-locked.md) | Job queues whose workers do not conflict |
| [Table and advisory locks](table-and-advisory-locks.md) | `LOCK TABLE` without a message in ordinary statements |
| [Checkouts of an unmodified Vendure](vendure.md) | An unmodified shop that never retries |

## Clocks, replication and placement

| Entry | Subject |
| --- | --- |
| [Fresh remote reads without waiting out the skew](clock-bounds.md) | Measured offsets in place of the configured bound |
| [Detecting a bad clock](clock-monitor.md) | How a node notices that its own clock is wrong |
| [Using the time daemon's error bound](clock-error-bound.md) | When a node refuses service, and why two clock faults have no fix |
| [Confirming each fresh read's clock](suspension-check.md) | It detects a suspension, and misses the objective of local reads |
| [Write-ahead log](write-ahead-log.md) | The cost of a sync, and recovery after a failed one |
| [Pacing and paths of replication](replication-pacing.md) | Batching proposals, and the routes of the log |
| [Catching up, joining, and detecting an older disk](replica-recovery.md) | One way for every kind of replica to catch up |
| [Detecting a restored snapshot by default](older-disks.md) | Markers and stop records |
| [Voters remember the process that they confirmed](confirmed-processes.md) | That and explicit recovery replace `--disk-check majority` and two kinds of marker |
| [Witnesses, and syncing the global log on every node](witnesses.md) | A second log per node, its retention, and its cost |
| [What we assume of Pebble, etcd/raft, Linux and the Go runtime](dependency-contracts.md) | Mismatches with their contracts, and the tests that pin private behaviour |
| [Voters of the global group](global-voters.md) | Surviving any three machines |
| [Failover of the global leader, and its load](global-failover.md) | Bringing a global election under 3 s |
| [What a restart and a cut cost the other nodes](planned-restarts-and-cuts.md) | Follower leases and sequences at a restart; waiting without polling |
| [Replacing a leader that is slow, not dead](slow-leaders.md) | Comparing a node's latency with its neighbours' |
| [Node-to-node transport](transport.md) | The cost of a call between nodes |
| [Pacing bulk writes of global rows](bulk-pacing.md) | A rate that follows the acknowledgements of all nodes |
| [Catch-up after a partition](catch-up.md) | Pacing a backlog by the delay of probes; restarts that needed a snapshot |
| [What tolerating partial failures costs](fault-tolerance-cost.md) | CPU and commit latency, one mechanism at a time |
| [Failed links and dead connections](relays.md) | Routing through a third node |
| [Monitoring peers by their traffic](receipts.md) | Fewer heartbeats, keepalives and timers per peer |
| [Placing witnesses and standbys](witness-placement.md) | Who decides, when a new group counts, and how a stuck standby is replaced |
| [Topology, ranges and balancing](placement.md) | Storing the topology, and when to spread rows and leaders |
| [Moving a span between groups](range-moves.md) | Moves under load that survive any crash |
| [Sorted runs](sorted-runs.md) | Loads, moves and index builds that replicas ingest as files |

## SQL

| Entry | Subject |
| --- | --- |
| [From the socket to the plan](statement-path.md) | Statement caching and inlined literals |
| [Planning without statistics](planning-without-statistics.md) | Plans that stay acceptable as tables grow |
| [Table statistics](table-statistics.md) | Sampling on each node, and one plan for each class of values |
| [Query execution](query-execution.md) | An executor that batches its storage requests |
| [The representation of SQL values](value-representation.md) | Values that do not allocate |
| [The SQL write path](write-path.md) | Constraint checks without a round trip for each row |
| [One queue of row events](row-event-queue.md) | Foreign keys run in PostgreSQL's order instead of predicting it |
| [Session, transaction and executor](statement-executor.md) | A statement runs without a client, and inside another statement |
| [Large reports](large-reports.md) | Forwarding long queries, and spilling to disk |
| [Stored expressions](stored-expressions.md) | Lost parentheses, and the parser's stack |
| [Online schema changes](online-schema-changes.md) | Backfills and validation beside writers |
| [Jobs](jobs.md) | Leases without heartbeats, checkpoints per region, and pacing |
| [Schema changes that conflict only with their users](schema-conflicts.md) | Narrowing a transaction's read of the schema |
| [System catalogs and pg_dump](catalog-and-dumps.md) | Dumps that restore into both PostgreSQL and regionsql |
| [Access control](access-control.md) | `REVOKE` in open transactions, and logins during a partition |

## Operations

| Entry | Subject |
| --- | --- |
| [Admission control](admission-control.md) | Keeping goodput under overload |
| [Node memory limit](node-memory-limit.md) | Bounding the sum of all statements |
| [Health reporting, full disks and the memory limit](health-reporting.md) | One diagnosis for readiness, the status page and alerts |
| [Backup and restore](backup.md) | A consistent copy of all regions under load |
| [Backups as jobs](backup-locations.md) | Parallel backups and restores, and the pace of moves and index builds |
| [Continuous backup](archive.md) | Archives and point-in-time restore |
| [Row expiry](row-expiry.md) | Deleting rows by a `ttl` |
| [Rolling upgrades and golden formats](rolling-upgrades.md) | The two commits of a cluster version, and how the test finds every format |
| [Recovering a lost region, and changing the regions](region-recovery.md) | Fences, replacement groups, and generations of the region list |
| [Recovery by replay to one timestamp](replay-to-one-timestamp.md) | Temporary stores, refusals, and two losses without a fix |

## CPU, memory and storage

| Entry | Subject |
| --- | --- |
| [Where a checkout's CPU goes](checkout-cpu.md) | A profile against the CPU budget |
| [What limits one region](one-region-bottleneck.md) | Why less CPU time per checkout did not raise the rate |
| [What a local commit costs](local-commit-cost.md) | Log entries and messages of a checkout |
| [Routing clients to the leaders](leader-routing.md) | Saving the hop from a follower, with ordinary drivers |
| [The cost that does not depend on the rate](fixed-cost.md) | Timers and messages of an idle cluster |
| [Fewer wake-ups of an idle node](shared-ticks.md) | Ticks that all nodes share, and timers with slack |
| [What takes one region past the latency objective](tail-latency.md) | The waits of a slow checkout, bursts of background work, and scheduling |
| [Why a checkout costs more in five regions](five-region-cost.md) | Wake-ups of lightly loaded nodes, not log shipping |
| [The CPU budget of five regions](cpu-budget.md) | The distance to the floor by layer; syncs that only seem cheaper |
| [The gateway's CPU time](gateway-cpu.md) | Prefetching sessions and plans; why one node does not scale to 16 cores |
| [The CPU time that remains](remaining-cpu.md) | A log segment without direct writes; where a checkout with zones waits; the last table by layer |
| [The slowest reads, and the CPU time inside a node](node-tail-and-heap.md) | The tail is the kernel's run queues; scheduling variants and a stepwise heap, which failed |
| [Requests that wait for a latch](latch-waits.md) | They park their task instead of spinning |
| [Shops with secondary indexes and generated keys](index-join.md) | Fewer calls to the leader |
| [Event loops instead of a goroutine per connection](event-loop.md) | Fewer system calls and thread wake-ups |
| [One measure of load](one-load-signal.md) | Five controllers reduced to the queue delay |
| [Pacing writes by queueing delay](write-pacing.md) | Batching socket writes on a saturated node |
| [The nodes' share of a checkout](replication-cost.md) | Direct log writes, postponed syncs, shipments and flush periods; scheduling that did not help |
| [Batches on a busy node](batch-interval.md) | Batches on the ticks of a busy node; why leaders are not aligned |
| [Taking statements off the collected heap](gateway-allocation.md) | Arenas and pools in the transaction layer |
| [Taking replicas off the collected heap](replica-memory.md) | Slabs for versions |
| [Ordered keys, prefetching and the hash table](ordered-keys.md) | Three data structures measured against library ones |
| [Background work and the tail of reads](background-work.md) | Pacing flushes, compactions and garbage collection |
| [One version in Pebble, the rest in memory](single-version-storage.md) | Why old versions never reach the disk |
| [A page cache in front of Pebble](page-cache.md) | Cheaper point reads and short scans |
| [Compaction, the tail and the size of the data](compaction.md) | Pebble's options on a large store |
| [Sequences after a recovery of the global group](sequences-after-global-recovery.md) | Why uniqueness conflicts with availability; a limit on `nextval` that the skip covers |
| [Scans that conflict only with matching rows](scan-predicates.md) | Predicates in validation and locks; a snapshot that follows a long statement |
| [Domains and composite types](user-types.md) | Their representation and stored format |
| [Notifications between nodes](notifications.md) | Outboxes in memory; disconnection after a possible loss |
| [GIN indexes](inverted-indexes.md) | Hashed tokens; intersection without statistics |
| [Change feeds and subscriptions](change-feeds.md) | One path from the flush; timestamps as LSNs; applying through SQL |
| [Reports that run at their rows](distributed-reports.md) | Partial aggregates through statement forwarding; when to distribute |
| [Temporary tables, materialized views and MERGE](temporary-tables.md) | Descriptors of a session in the shared catalog; a view that is a table |
| [Routines, triggers and partitions](routines-and-triggers.md) | Where they run, with whose rights and under which locks |
| [Network types and hstore](network-types-and-hstore.md) | Representations that reuse existing orders and operators |

## Tests

| Entry | Subject |
| --- | --- |
| [All mutants in one build](mutant-schemata.md) | Mutant schemata; mutations that were detected by chance |
| [Discarded statements](discarded-statements.md) | The transaction keeps the error of a restart until a retry loop acknowledges it |
| [Effects of expressions](expression-effects.md) | One rule for every path that evaluates an expression early, twice or elsewhere |
| [Keeping an index equal to its expression](stored-results.md) | Refuse a change of meaning while there are rows; verify the entries of routines |
| [Which panics stop a node](panic-boundaries.md) | Only those in replicated state; others fail their statement or task, and every test |
| [Budgets for memory that outlasts a call](memory-budgets.md) | A consumer may use 80% of what the others leave |
| [Operation records](operation-records.md) | Writers record what a decoder cannot infer, in keys that no flush stores; their cost |
| [How a subscription applies changes](subscription-apply.md) | By key, with moves of children before the commit, and a copy in parts |
| [Messages and syncs between regions](shipping-cost.md) | Only the witnesses that set the frontier get entries often; the counts by kind |
