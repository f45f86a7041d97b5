# Routines, triggers and queues against PostgreSQL

The objective was twice PostgreSQL's time. Calls of PL/pgSQL meet it. Inserts, with or without a trigger, and `SKIP LOCKED` dequeues do not.

`test/benchmark/routines.sh` compared one node with PostgreSQL 15, in statements per second. Each figure is one run of 2 s, and other work shared the machine.

| Case | regionsql | PostgreSQL |
| --- | --- | --- |
| A loop of 100,000 iterations | 81 | 128 |
| A PL/pgSQL call for each of 10,000 rows | 202 | 258 |
| A SQL function for each of 10,000 rows, which PostgreSQL inlines | 184 | 1,021 |
| A function with one point query | 8,893 | 8,214 |
| Insert without a trigger, 8 clients | 3,819 | 10,147 |
| Insert with a `BEFORE` trigger | 2,975 | 8,778 |
| Insert with an `AFTER` trigger that inserts | 3,187 | 6,755 |
| Dequeue by `DELETE`, 8 clients | 343 | 5,982 |
| Dequeue by `UPDATE` | 979 | 7,616 |

The queues had just been filled by one large `INSERT`, whose rows stay in an overlay for a while. In a profile of the `DELETE` case, 39% of the CPU time
went to applying whole chunks of it to each page of a scan. The figures are from after a forward scan was made to stop at its limit. [The deleted rows](../design/skip-locked.md#dequeued-rows) were the remaining cost.

`TestApplications -five-regions` passed once with all six applications. Most of these times are migrations:
graphile-worker 80 s, pg-boss 81 s, River 54 s, DBOS 221 s, MikroORM 16 s and ent 7 s.
Medusa 2.25 migrated on one node in 46 s, against 30 s on PostgreSQL. Its checkout was not run.
