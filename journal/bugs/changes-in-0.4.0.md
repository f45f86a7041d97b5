# Fixes in 0.4.0

The changelog has a page for each release, so this entry keeps the full list.

- A forwarded write gets its [real outcome](../../docs/sessions.md#transactions-and-retries) instead of `40003` when its leader dies. A busy leader with a slow network is replaced.
- A planned restart no longer stalls local writes for a follower lease, and the restarted node reserves values of the sequences in use ahead. Statements that wait for a cut-off region no longer poll it.
- A voter with an older disk no longer loses a commit that a reachable witness or read replica has, or one that a copy of the disk made on another machine.
- A clone of a cluster on the same machine no longer makes a restarted voter of the original wait for all others.
- A node that stops being a global voter no longer delays its commits meanwhile.
- The recovery of a region no longer keeps transactions in part. It keeps every global commit, and the local commits through one timestamp.
- Unrelated schema changes no longer fail a `FOR UPDATE` cursor or a block that copies `regtype` values. A login truncates names of over 63 bytes.
- Foreign key checks, referential actions and `WITH` mutations run in PostgreSQL's order at any size. A large cascade no longer exceeds the memory budget.
- A row that predates a deferred `NOT VALID` foreign key stays exempt when its primary key changes.
- An `Execute` message runs within 300 ms even if no `Sync` or `Flush` follows it.
- Errors of the grammar have PostgreSQL's SQLSTATEs, constants such as `10_000_000_000` work, and names such as `json_value` need no quotes.
- `pg_opclass` has PostgreSQL's names instead of `default_ops`, and `CREATE INDEX` accepts them.
- A cursor uses the `TimeZone` and other settings of each `FETCH`, and calls `pg_sleep` only for fetched rows.
- `BETWEEN`, `IN`, `AND` and `OR` evaluate volatile calls and aggregates as often as PostgreSQL does.
- A power loss on all nodes after a decommission or the replacement of a voter no longer leaves the cluster down.
- Followers and read replicas no longer outgrow `GOMEMLIMIT` when several groups write, or when their store stalls.
- A violated invariant always stops the node. A write stall of the store counts as `disk_stalled`, and moves leaderships.
- A node that starts just after a forward step of all clocks no longer grants an advisory or table lock that is still held.
- A voter that loses power just after confirming a moved data directory no longer accepts its older original.
- A voter's original disk no longer loses commits that its copy made on another machine, if a leader or a stop record had confirmed that copy.
- `region recover global` repeats no sequence value if one region is intact. It advances a sequence of `bigint` values by 2^48 instead of 2^26. Declare it `AS integer` if a program stores its values in a narrower type.
- An online schema change that waits for an unavailable region releases the catalog lock after 1 s. `region recover` reports its waits for that lock.
- Inserts of explicit keys no longer starve the first serial insert after `setval`.
- A retried migration no longer deadlocks with a schema change in another database.
- A block that continues after a failed statement, as Strapi's first migration does, no longer conflicts with schema changes in other databases.
- A dequeue no longer visits every row that was dequeued in the last few seconds.
- Queue workers that lock their jobs without `SKIP LOCKED` no longer deadlock.
- A change feed no longer stops for good at a table that is regional by row and has a serial primary key.
- After a bulk load, a node no longer stays on slower, blocking syncs of its logs.
- The restore of a table is refused if an immutable function that it uses has changed, since its index entries would be wrong.
- A leader that takes over tens of thousands of cross-region commits no longer stalls its node for over 10 s, and an overloaded one no longer starts a query for each.
- A node whose processors are idle refuses less when its network or hypervisor is slow.
- A `LATERAL` subquery no longer runs once per row of a cross product.
