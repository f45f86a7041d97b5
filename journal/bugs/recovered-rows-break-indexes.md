# Recovered rows broke indexes

**Symptom.** Found by a model testing the recovery of regions on real processes. Deleting a listed duplicate removed the other row's unique entry. One
row on which an index expression failed ended the repair of all tables, and could be neither updated nor deleted. Until the repair, indexes missed
rows. Violations of `CHECK`, `NOT NULL` and of foreign keys to other regions were not listed.

**Cause.** Writers and queries assume that every row has its own entry in every index. A recovery can bring back rows for which that is not yet true,
or cannot be.

**Fix.** The table's descriptor records both states (`schema.Damage`). Before the region serves, tables are marked unrepaired there, and statements
get `58R01` for their secondary keys in that home. A table is exempt if its descriptor is older than the source and no commit may be partial, which is
the usual case with read replicas. An index with a duplicate or a failing expression is incomplete: queries ignore it, writers tolerate the old row's
error, and the duplicates share one entry that lists them all, so any of them can be corrected. The repair reads only its own region, and a failed
pass no longer ends the others.

**Rejected.** Hiding unrepaired indexes from the planner would have turned the lookups of healthy regions into scans, and left unique checks wrong.

**Cost.** A marked table's inserts and index lookups in that region wait for its repair. The check reads each table once or twice more.

**Tests.** `TestS20CorrectedDuplicatesLeaveTheUniqueIndexIntact`, `TestS20EveryInvalidRowIsListedAndCanBeCorrected` and
`TestS20NoQueryUsesAnUnrepairedIndex`.
