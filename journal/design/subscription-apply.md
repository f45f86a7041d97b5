# How a subscription applies changes

**Problem.** A subscription formatted SQL statements and inferred the outcome from their row counts. It could not address one of several equal rows, tell a skipped row from a missing one, or omit statement triggers.
It also relied on the order of parents and children for their regions, although it reorders changes and splits large transactions.

## Rows

| Option | Result |
| --- | --- |
| SQL text with `ctid` | Not built. It still fires statement triggers, and still counts a skipped row as missing. |
| Every change in the publisher's order | Not built. Alternating parents and children would cost a round trip to another region for each row. |
| Groups of changes with distinct keys, applied by key | Chosen. `dml.CompileKeyedChanges` locks one row for each change, and passes it to the ordinary row writer. |

The order of different keys is visible only to unique indexes, triggers and regions. A false duplicate leads to a bisection, and changes that fire a row trigger [keep their order](../bugs/subscription-trigger-round-trips.md).
The first version compiled each group, which made such changes of a table with 200 partitions 70 times slower. The session now keeps its plans.

## Regions

The session records each key under which a misplaced child may be stored, and moves those children before the commit (`dml/deferred_region.go`). So no order is wrong.

The first plan refused orphans at the commit. That was a wrong guess: lookups read every region if the parent is missing, so orphans are visible, and a deleted parent did not stop a subscription before.
But the parent of an orphan may arrive in any later transaction. A search for children after every new parent would scan a child table without an index in each batch.
So only a foreign key with `MayHaveOrphans` causes the search, or every one before the upgrade is finalized.
The first version kept that list in the progress row, where [no client's insert saw it](../bugs/client-parent-misses-orphans.md).
A model that reviewed this measured the search: 100,000 new parents took 22.8 s instead of 3.4 s, with regions 80 ms apart.

## The initial copy

A transaction holds about 6 GB, so a large table needs several. The publisher's snapshot ends with the connection, so an interrupted copy cannot continue.
Continuing by key ranges from a new snapshot was not built: an update can move a row across the boundary. The subscription truncates the table instead.
That undoes exactly the copy only if the table was empty, has no active trigger and no other subscription. For the other tables:

| Option | Result |
| --- | --- |
| One transaction | The first version. It fails above about 6 GB. |
| Skip every row whose key exists | Not built. It hides a conflict with a local row, and fires a `BEFORE` trigger twice. |
| Advance the copied rows to a new snapshot, then skip identical rows | The second version. It could not recognize a row without a key, without published updates, or after a trigger had changed it. Those tables still took one transaction, or got a false `23505`. |
| Store the publisher's text first, then load it in parts | Chosen (`subscription/staged_copy.go`). Each part commits with its offset, so nothing has to be recognized, and the result is that of an uninterrupted copy. |

We had first rejected staging, because it writes everything twice and needs a place for rows that must not leave their region. The worker cannot tell a row's home before its defaults and triggers have run.
So the text is encrypted, and an unreplicated table has the key in another of its homes than the text.

The second version let the publisher correct a refused row. Now that works only until the first part commits.
