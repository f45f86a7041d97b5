# The promises of 0.5.0, checked from outside

A model recorded clients on real processes of 65066c5c, and checked the records against the brief and [the guarantees](../../docs/guarantees.md). It found no lost data, wrong answer or crash,
and [one late refusal](../bugs/table-lock-waiter-refused-late.md), which 0.4.0 has too. Its loads and checkers, mostly those of earlier testers, are not in the repository.
Each run lasted one to three minutes, on six shared cores of a machine with a load average above 100.

## Runs

All have three regions, of three nodes unless stated. Faults are kills of a node, a region or all nodes, clean stops, pauses, cuts, one-way partitions, clock steps within the bound and a wiped disk. Ranges move in all but the last run.

| Run | Recorded | Faults | Checks that detected planted violations |
| --- | --- | --- | --- |
| Functions, triggers, procedures and escrow, replayed on PostgreSQL 15 in the order of a slot | 28,576 operations | 15 | 9 of 9 |
| Lists, stock, unique keys, locks and queues, with 24 schema changes | 29,987 operations | 12 | 15 of 15 |
| Region loss, also after a cut or a kill | 31,520 operations | 3 recoveries | 3 of 3 |
| Escrow around a transaction's spill, cursors, and multi-statement schema changes beside index builds | 2,039 sales, 209 cursors, 152 schema changes | 10 | 6 of 6 |
| Bulk beside small transactions, with a `GOMEMLIMIT` of 400 MiB | 621 transactions; 16 of the 85 bulk ones ended without an error | 9 | Not tried |
| Whole, sharded and regional slots, with nine consumers | 40,732 changes | 8 | Not tried |
| An archive and backups beside 89 schema or bulk changes, on five nodes | 693 writes | 3 | Not tried |
| Stalls, one fault at a time under a light load | The longest gap of each client | 12 | 1 of 1 |

Two fixes earlier, at fa270755, the first seven loads gave the same verdicts. The first three had 195,000 operations there, of which 41,284 on five regions.

## Verdicts

| Promise | Evidence | Verdict |
| --- | --- | --- |
| Durability; truthful errors | In the first five runs each acknowledged write is stored once, apart from the losses below, and no refused one is | Held |
| Strict serializability | 18,224 commits give PostgreSQL's results and rows. 7,902 list transactions form no cycle, also with real time | Held |
| No oversell and no false rejection | 3,515 stock operations, and the 2,039 sales | Held |
| Freshness | 9,630 replayed transactions without writes, the list reads, and 209 cursors | Held |
| Bounded staleness | 3,133 reads agree with their timestamp and bound | Held |
| A cut-off region rejects writes | None of 31 was acknowledged in two cuts, from outside or after 3 s from inside. In two more, the last inside was at 2.3 s | Held |
| The other regions keep committing | Local writes stalled for at most 0.2 s, and global ones for 2.5 s | Held |
| Region loss | All 3,240 region-durable writes, 1,609 region-durable reads and 228 global commits were kept. The 29 lost commits were local ones after the printed timestamp | Held |
| Partial failures | Longest stall: 2.3 s for a link, 1.0 s for three machines, 2.8 s for a slow or paused leader, 0.15 s for a follower. Without a majority, writes stopped after 2.2 s | Held in one to three trials each, but see below for the follower |
| Feeds, backups and the archive | Each consumer's copy equals the tables. All 18 comparisons of restored databases are equal | Held |
| `unavailable_timeout` | A waiter for a table lock was refused 2.1 s late | **Broken** |

## The last fixes

| Commit | Check | Result |
| --- | --- | --- |
| 293f3e56 | 100 transactions that pass 4 MiB between escrow updates | Correct. The same script stops a node of 0.4.0 |
| 91302590 | The schema changes above, also in pipelines and with cancellation and timeouts | Each was atomic. Its changes to dumps were not checked |
| 7c96a17d | Its case, and 324 transactions that race for keys beside holds | The winner waited 2.8 s, and no other statement over 1.6 s |
| c454dbce, 58f7ad9e, 573126f4, c988706f, 25705fcc, e558517e | 17 cases against PostgreSQL | 14 are equal. The others are a documented `2BP01`, a `42P16` that 0.4.0 gives too, and an accepted index on an empty table whose function has a malformed, unchecked body |
| da82c9c0, 69d572bb | Their reproductions, at fa270755 | Passed |

The replay's checker first reported wrong rows, because it did not read the `old-key` that a slot now sends for a changed primary key. It passed once it did.

## Not checked

- **Bounds on time** beyond the table: rates, latencies, a follower's E + 50 ms, and `unavailable_timeout` under contention. The histories do not separate lock waits, which that timeout excludes.
  On five regions, 65 refusals took 4.5 s or more with a timeout of 2 s, and were not explained one by one.
- A real power loss; corrupt and full disks; clocks beyond the bound; the loss of two regions or of the global group; upgrades; subscriptions; S3; TLS; the target scale.
- That reads stay in their region. A transaction's memory budget below 4 MiB, which has no flag. The case of 65066c5c itself.
