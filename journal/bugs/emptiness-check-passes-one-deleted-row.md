# A region's drop and a schema change stalled after a bulk deletion

**Found by** a model testing the operator's tools.

**How it showed.** An `UPDATE` moved 50,000 rows with `read_replicas = 0` out of a region, as the manual advises. The `region drop` that followed had not ended after 60 s, with round trips of 80 ms.
Neither had a `CREATE INDEX` after a `DELETE` of 150,000 such rows. With a pause of 30 s before it, the drop took 13 s.

**Cause.** Both first look for one row, with pages of one row. Deleted rows count towards a page until they have left storage, so each took a round trip.
After a smaller deletion, the next flush ended that. After a bulk transaction it did not end, probably because the reader's snapshot keeps the state from before the rewrite.

**Fix.** `table.VisitPairs` multiplies the limit of a scan by 8 after each empty page, up to 16,384 rows. The drop then took 13 s, and the index 3 s.
Twelve other statements after such a deletion took at most 5.3 s.

**Cost.** The page that has the first row may have more.

**Test.** `TestSearchForOneRowPassesManyDeletedRowsInFewRequests`. It builds an index, since in virtual time the drop did not stall without the fix.
