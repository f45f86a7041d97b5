# Scans that conflict only with matching rows

## Problem

A scan conflicted with every change in its span. On a busy table a statement that scanned and wrote failed twice, and its third attempt
locked the table in every region: inserts waited for 34 s at 2.1 million rows. Vendure lost 7 of its first 8 concurrent checkouts on a scan of `customer`.

## The predicate

Only the chosen options were built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| Send changed rows to the gateway, which has the whole filter | A leader must also decide, during the commit, whether a writer waits. It cannot ask another region |
| Ship arbitrary expressions | They would run under a replica's mutex, with settings and user-defined functions |
| **Comparisons of columns with constants, in the order of keys** | Chosen. The planner already finds those for indexes. Any other part counts as true |

The proof (S30) needed three rules that a first sketch lacked. Two holds can each be harmless and match together. A transaction filters rows after
its own deltas. And a row that has left the filter still orders the scan until its writer's commit wait has ended.

The log keeps its format: a prepare is stored without predicates, so a new leader locks whole spans for the rest of that one commit.

## A scan that takes a minute

Replicas keep 3 s of changes. An older read is compared by value at two pins, and is too old again if that takes 3 s.

| Option | Verdict |
| --- | --- |
| Hold back flushes | Memory grows with the scan's duration times the write rate |
| Register predicates with the flush | State at the leader that a failover loses, and work in every flush |
| **Move the snapshot once a second while the reads are unchanged** | Chosen. Each move checks one second of changes, 128 rows per hold of the mutex |

After a pause the comparison by value remains. It now checks the new changes once a second as it runs, so that it ends with recent reads.

## Bulk transactions

A retention `DELETE` also locked the spans between its scattered rows, and its commit counted as a change of them all (S31).

| Option | Verdict |
| --- | --- |
| Row locks | Hundreds of bytes each, and their release holds the mutex |
| No locks, and a filter of keys in each validation | Megabytes in every check, and a false positive fails the transaction |
| **Hashes of the keys at the leader; the chunks themselves at the commit** | Chosen. A collision only causes a wait. Two bulk transactions still queue by their spans |

## Measurements

Single runs on real processes, on a machine that other work shared. The earlier figures are those reported for 0.3.0, and were not repeated.
The first two cases have three regions of one node.

| Case | Before | After |
| --- | --- | --- |
| `INSERT ... SELECT sum` of 300,000 orders: duration; slowest local insert | 4.3 to 5.8 s; 3.7 to 5.3 s | 0.9 s; 0.01 s |
| The same of 3 million (before: 2.1 million) | 34 s; 34 s | 1.6 and 1.8 s; 0.03 and 0.09 s |
| Deleting 100,000 of 200,000 carts with cascades, beside 8 writers of the others: errors; slowest write | 16; 3.8 s | 0; 0.11 s, with a new script |
| Vendure from a cold start: failed checkouts | 7 of 48 | 0 of 200 |

`scan-and-retention` ran on 15 nodes and 9 cores, at 500 checkouts a second. With 120,000 orders the sum took 5.2 s and the deletion of 12,963 orders 32 s.
No operation failed, but 30 of 61 rows missed the latency objective: the p99 of local checkouts in us-east was 42 ms, and their maximum 80 ms. The driver
reported a shortage of CPU, and there was no run without the statements. With 500,000 orders the mix had no failed operation, but its deletion had not ended when the run was stopped,
about a minute later. Probably each batch of locks waits for the farthest region. The cost for the checkout mix was not measured.

## Not built

A sum without a filter does conflict with each new order, so its third attempt locks for the whole scan. An unordered scan could instead return
rows that were inserted behind its position at its end, and lock only for the commit.
