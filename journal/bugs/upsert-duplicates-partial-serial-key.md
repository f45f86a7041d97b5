# An upsert stored a duplicate in a partial unique index

**Symptom.** Found by a model testing 7ee0d90, which caused it; no release had it. Under `UNIQUE (id) WHERE active`, one upsert activated a row and drew
the same serial `id` for a row of another region.

**Cause.** The update waited in the batch, so its marker did not exist when the draw was checked. Only an assignment to the key column disqualified a serial key.

**Fix.** With `DO UPDATE`, the key of a partial index is never a serial key. This also covers predicates on generated columns.

**Cost.** Such an upsert needs every region, as in e00228e.

**Test.** `TestS23UpsertMovesRowIntoPartialIndexBeforeDraw`.
