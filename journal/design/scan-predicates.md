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
