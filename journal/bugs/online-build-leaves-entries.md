# An index kept the entry of a row that was deleted during its build

**Found by** a model that reviewed [the verification of entries](index-outlives-its-expression.md).

**How it showed.** With a falsely `IMMUTABLE` function, a `DELETE` during an online build computed another key, and left its entry. So did one after an insert under a search path that
selected an overload of `sqrt`. The entry held its unique key, and a row that reused the primary key was returned twice.

**Causes.** A writer verifies entries only in a complete index. A batch of the build could also add a second entry for a row that a writer had indexed.
A call of a built-in function counted as immutable, although another path resolves its name otherwise.

**Fix.** A row whose entries took a mutable step gets an entry record with their keys, for the duration of the schema change (S32). That covers rewrites too.
An unqualified call in a quoted body is a mutable step if any routine of the database has that name. Once the last such routine of a built-in function is dropped or renamed, the database's descriptor keeps the name.

| Rejected, by reasoning | Reason |
| --- | --- |
| Search the new index, as for a complete one | A row that the build has not reached has no entry, so each write would scan the index |
| Remove surplus entries before the publication | Writers would leave new ones meanwhile |
| Build such an index in one transaction | It would block writers, and fail above 6 GB |
| Count every unqualified call as mutable | A partial index that calls `lower` in both its predicate and its key would be scanned for each deleted row outside it |

**Tests.** `TestS32RowLosesItsEntriesDuringAnOnlineChange`, with two mutations, and `TestRowLosesTheEntryOfAnOverloadOfABuiltin`.

**Cost.** While an index that calls a routine is built, each batch of a writer makes one more request. Rows with a mutable step have one more key, and go through ordinary batches instead of
sorted segments. That includes a wrapper of `unaccent` in a B-tree index, but not in a GIN index. Both records need cluster version 6.
