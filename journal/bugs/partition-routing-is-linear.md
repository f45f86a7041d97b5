# Routing a row took time proportional to the number of partitions

A model that reviewed 0.4.0 measured 0.4 s for 100,000 scattered rows into 10 partitions, and 9.2 s into 1,000.

**Cause.** Each row evaluated the partitions' conditions one by one.

**Fix.** Each level has its bounds in order, and a binary search selects the one partition whose condition is evaluated. With 1,000 partitions, three runs on one node took 2.7 to 2.9 s instead of 9.3 to 11.5 s.
The condition of a default partition still names every sibling.

**Test.** `partition_search.sql` compares the routing with PostgreSQL's. No test asserts the time.
