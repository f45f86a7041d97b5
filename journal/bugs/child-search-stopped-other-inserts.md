# A foreign key check stopped the inserts of other children

Found by a model testing at scale. The `DELETE` of a product scanned 600,000 order lines of other products, and stopped their inserts for 6 s.

**Cause.** Without an index on the foreign key, the search for children scans their table. Unlike a query it had no [predicate](../design/scan-predicates.md), so every new
child failed it, and its third attempt locked the whole table.

**Fix.** The search passes the removed keys as its predicate, for each column that its prefix leaves open. Beyond 2 KiB of keys it passes their range.
On three real nodes with 600,000 children, the slowest insert beside three deletions took 0.014 s instead of 0.37 s, in one run each. The 6 s were not reproduced there.

**Elsewhere.** Cascades, deferred checks and a subscription's search for a row by its replica identity share that function.

**What remains.** Several hundred scattered keys match every child in their range, and a key of a type without cheap comparisons matches all.

**Test.** `TestS30SearchForChildrenConflictsOnlyWithChildrenOfItsParents`.
