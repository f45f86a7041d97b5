# Keeping an index equal to its expression

A writer finds a row's index entries by evaluating their expressions again, so [any change of a result left entries behind](../bugs/index-outlives-its-expression.md).
The options below were compared by reasoning, and none was timed.

## Changes that the catalog sees

| Option | Verdict |
| --- | --- |
| Rebuild each dependent index | A build would have to run routines of a catalog that is not yet saved, and plans are cached by its version. It would block the writers of tables that the statement does not name |
| Compare both results for every row | The same problem of two catalogs |
| Always refuse | Migrations that replace a function could no longer be replayed on an empty database |
| **Refuse while the table has rows** | Chosen. One shared lock on the empty table keeps it so. An equal definition is no change |

A quoted body resolves its names at run time. Its calls are found by their tokens: in the named schema, else in the caller's, else in all. The schemas in the `SET search_path` of any function that the expression calls count too.
Matching every schema would let one tenant's index block the functions of all others. A new overload [is refused if the body would call it](../bugs/quoted-name-denotes-another-function.md). A name that is built at run time is not seen, and is left to the next section.

## Functions that are immutable only by declaration

| Option | Verdict |
| --- | --- |
| Evaluate under fixed settings | Existing entries were computed under others, and a function can also read a table |
| Store each row's keys with it | A new format, which existing rows would lack |
| Readers drop an entry that its row would not have now | A reader in another time zone would miss live rows, even for `ORDER BY` |
| Fail the `DELETE` | `timestamptz::date` in a wrapper is common, and row expiry would stop |
| **Verify the entry, and search for it if it is not there** | Chosen. One locking read per batch, and one scan per batch that has a mismatch |

The verification also keeps a row from deleting another row's unique entry. A random test then showed that a wrongly computed key could free one that the same batch had just claimed, so such a key stays taken. A cast to a domain counts like a routine, since a later constraint can make it fail.

A row that the predicate now excludes may still have an entry. If the key has changed too, only a search finds it, and searching for every such row would make honest partial indexes slow.
So routines count their steps that are not immutable (`Context.MutableStepCount`). A call without one has taken the same path at all times. The search runs only if both the predicate and the key had such a step.

During an online build, [such rows record their entries](../bugs/online-build-leaves-entries.md). The writer cannot notice a surplus token of a GIN index.
So readers of an index that calls a routine always read the row too, which also hides the entries that 0.4.0 has left. One of those can still hold a unique key,
or return a row twice once its primary key is reused, until the index is created again.

**Cost.** Those indexes are never covering. An `UPDATE` or `DELETE` that changes their entries makes one more request. Other indexes are unaffected.
