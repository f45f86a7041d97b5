# Large reports

## Problem

Seventeen reports ran over 1 million orders and 2 million lines homed in eu-west, on PostgreSQL 15 (default memory settings, no parallel query)
and on a simulated cluster of two regions, 90 ms apart, with one node each. Data was in memory-backed storage, and other work was
overloading the machine, so only large ratios mean anything.

The guess was that the lack of filter and aggregate pushdown would hurt every remote report. It was wrong for the default table,
which has a read replica in each region: from us-east most took 0.5 to 3 times PostgreSQL's time, and the worst 5 times. With one node
per region that replica is on the gateway; the cost of a hop inside a region was not measured. Two other things failed.

- With `read_replicas = 0`, each page of 8,192 rows took about 190 ms, and through a secondary index 1,024 rows took two round trips.
- Sorting the million orders failed with `53200`.

## Rows without a local replica

| Option | Verdict |
| --- | --- |
| Larger pages | Not built. Every row would still cross the WAN. |
| Plan fragments in read requests | Not built. It covers transaction blocks and several regions, but needs a wire form of expressions and accumulators, and SQL evaluation in the replica. |
| Ship the whole statement, as for single writes | Chosen. The home region runs a new transaction within the client's request, so freshness needs no new argument. |

The decision is made at run time, after two round trips, because the planner has no statistics and short queries gain nothing. The local
execution waits instead of being abandoned, so a refusal (a large result, session state, rows of a third region) loses no finished work.

Three alternating runs from us-east, in seconds. A transaction block prevents shipping.

| Query | In a transaction block | Shipped |
| --- | --- | --- |
| `count(*)` of 1 million rows | 24.7, 24.0, 24.0 | 1.07, 0.50, 0.44 |
| Sum by status of 60,000 rows, found by an index | 13.1, 12.2, 12.2 | 0.36, 0.35, 0.33 |

## Spilling

Past half of the memory budget a sort writes runs to one file and merges them in one pass. A hash aggregate keeps the groups that it has,
and sends the rows of all other groups through the same sorter. The temporary Pebble store of bulk transactions would have been less code,
but its background errors stop the node, and it compacts data that is read once.

In single runs, `COPY (SELECT * FROM orders ORDER BY total DESC, id) TO STDOUT` took 3.7 s against PostgreSQL's 3.0 s, with identical
output, and grouping into 2 million groups 2.4 s against 4.6 s. With the thresholds lowered to a few hundred bytes, 10 seeds of the
differential test still matched PostgreSQL.
