# Routines, triggers and partitions

Job queues and ORMs create functions, triggers and partitioned tables in their migrations, so they could not start without them.

**Routines** are interpreted on the gateway. Each SQL statement of a body is planned like a client's, so it takes the same locks,
and a checkout written as one function keeps its escrow locks (`TestCheckoutFunctionKeepsEscrowLocksAndStaysLocal`).
A conflict restarts the outer statement, and no `EXCEPTION` handler sees it.

An index build, a backfill or a validation runs the table's functions as the table's owner and undoes their changes of settings.
The first version ran them as the user of the DDL, so an owner could have gained a superuser's rights.

**Triggers** that fire after a row use the [queue of row events](row-event-queue.md), together with foreign keys.
A trigger can read or store the whole row, so an `UPDATE` that fires one locks exclusively. Foreign keys are not triggers here:
`DISABLE TRIGGER ALL` and `session_replication_role = replica` leave them enforced.

**Partitions** are ordinary tables, each with its own locality. The parent stores no rows. A plan has every partition and
prunes at execution, so one prepared plan serves all parameter values. Hash partitioning is left out: a dump of PostgreSQL
restores rows into their partitions by name, which would need its hash functions.

Generated PL/pgSQL programs and trigger sets are compared with PostgreSQL in `internal/sql/routine/random_test.go`. They found three differences, now fixed.
