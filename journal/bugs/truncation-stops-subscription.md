# A cascading truncation stopped a subscription

**Symptom.** Found by a model, in 2 of 54 random runs with PostgreSQL 15 as the publisher. `TRUNCATE parent CASCADE` disabled the subscription with
`cannot truncate a table referenced in a foreign key constraint`, again after each `ENABLE`. `SKIP` would have kept the old rows.

**Cause.** The publisher names the partitions of a child but not their parent, whose own foreign key then refused the statement. The first guess was another trigger,
which reproduced too: the worker left a child whose copy was pending out of the statement.

**Fix.** The worker decides from the tables that store rows. It also truncates a pending child that the publisher has truncated. A child outside the publisher's statement still stops the subscription.

**Test.** `TestTruncationCascadesToPartitionsAndPendingTables`.
