# Schema changes that conflict only with their users

## Problem

Every transaction reads one schema version, and every schema change wrote it. So any DDL, even in another database, failed each open
writer with `40001`.

## The rule

The read of the version stands for reads of the schema rows that the transaction has used: each write of such a row also writes the
version, so while that is unchanged they are too. When a check finds the version changed, the transaction **narrows** the read: it
replaces it by reads of those rows at the same timestamp, and repeats the check. S8 and S9 then hold for them as for any global row.
That happens at the gateway's validation, after the global leader's refusal (one more round trip), and when the snapshot moves.

After a move of the snapshot the statement restarts and reads the version anew, so nothing uses the old catalog once its rows are fixed.
A long `COPY FROM` cannot restart. It keeps its catalog, and fails at its end if it has used more of it since the narrowing.
Each descriptor row holds the version that wrote it, so a long transaction's comparison by value also sees a change that was undone.

| The transaction used | It reads the row of | Also written by |
| --- | --- | --- |
| A relation, directly or through a view, foreign key or cascade (the set of its table locks) | The relation and its schema | A first foreign key from another table |
| A sequence or a `regclass` name, during execution | The same, and a sequence's owning table | |
| Privileges | The session's roles, view owners, and all roles of which those are members | |
| The search path | Each entry, by name, whether or not it exists | Any change of that schema; a new name in it that another schema has too |
| An enum | The database | Any change of an existing enum in it |
| `pg_catalog` | The catalog of its database, and that of the roles, databases and regions | Any change of an object in those |
| A view of the schema `regionsql`, a backup, or an error other than class 23 and `55P03` before `ROLLBACK TO` | The version: no narrowing | |

A transaction that locks the version is not narrowed either: a schema change, or a retry after two conflicts on global rows.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| Always read the descriptor rows | About ten more reads to validate in each commit, and to send in each global one |
| Hash the objects to the 64 column bits of the version row | Free, but with five tables about one unrelated change in thirteen still conflicts |
| Compare the old and the new catalog in the SQL layer | The new one may lie in the future at the global leader, and each further change repeats the race |
| Narrow the read on a conflict | Chosen. An ordinary statement only inserts a few OIDs into a sorted slice that the session reuses |

For shadowed names, the first idea was to rewrite every descriptor of the same name. With a schema for each tenant, a new tenant would
have conflicted with all others. A row for each search path entry avoids that.

Loading a catalog used to record a scan of all descriptors, which would have undone the narrowing in the one transaction of a node
that missed the cache. The scan is now unrecorded, and a bulk transaction does not merge its schema reads into a span.

## Open schema changes

Schema changes still excluded each other from their first DDL statement to their commit, so an open `TRUNCATE` blocked unrelated DDL.

| Option | Verdict |
| --- | --- |
| Record what each DDL statement reads of the catalog | Dependents, absent names, default privileges and ownership are read in dozens of places, and one omission corrupts the schema. Not built |
| **Repeat the statements' edits on the newer catalog, and compare** | Chosen. An online change already publishes that way. Any difference in a descriptor or a notice is `40001` |

An interactive block locks only the descriptors and new names that it writes, so a rival for the same object still waits. OIDs come from a
counter in a row of its own, through a side transaction that leaves the version alone. That costs such a block one more global commit, and another each
time that its OIDs double. A single statement, or a block sent at once, locks the catalog as before and needs no side transaction.

The first version let those skip the locks on names. A later `CREATE TABLE IF NOT EXISTS` then overtook the open block, which failed.

A block still locks the catalog if it has read `pg_catalog`, since any other change would fail it, and for `CREATE TABLE AS`, which cannot be repeated.
A single statement that waits for an open block holds the catalog meanwhile.

## The collector

Every node scanned the rows of dropped storage in a transaction that also claimed some. Each `ADD PRIMARY KEY` adds such a row, so in a
long migration the scans kept failing, and their retries locked the span against the migration. Now only the node that leads the global
group collects, and it records reads of only the rows that it claims.

250 `ADD PRIMARY KEY` in a row on five simulated regions then took 598 ms at the median and 789 ms at most, with no error (one run on a
busy machine). Single statements of 0.2.0 had been reported at up to 59 s. The two changes were not measured separately.
