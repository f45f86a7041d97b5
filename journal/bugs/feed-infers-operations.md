# A feed omitted and altered changes

**Symptom.** Found by models that tested and reviewed 0.4.0.

- An outbox row that one transaction inserted and deleted was never sent. Past 8 MiB, updates of a unique column became deletions and insertions.
- `publish` dropped half of an update of a key or region, and updates in key order collided in the subscriber's unique index.
- A rewrite in a block sent the table again or a `TRUNCATE`, and lost the deletions between two rewrites. A block's changes had the publications, identity and columns of its commit.

Most of these stopped a PostgreSQL subscriber permanently.

**Cause.** The decoder had only the net change of each key, and the final catalog.

**Fix.** [Operation records](../design/operation-records.md), under cluster version 6. The remaining inference sorts on disk, so it splits an update only for a real collision.

That left [tables in no publication](text-plugin-sends-net-changes.md).

**Tests.** `TestS35*`, `TestPublicationAppliesFromItsStatement`, `TestLargeUpdateOfUniqueKeysStaysAnUpdate`, `TestOperationsSurviveMovesAndRestarts` and `TestSlotContinuesThroughTheActivationOfOperationRecords`.
`TestRandomTransactionsReachPostgresSubscriber` passed 46 seeds, and fails 5 of its 6 without the records.
