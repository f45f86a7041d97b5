# Text UUIDs and partial serial keys needed every region

**Symptom.** Found by a model testing progress. During a cut, inserts failed if the key was `text DEFAULT gen_random_uuid()`, or a serial column under a partial unique index.

**Cause.** The test for a random key did not look through a cast, and partial indexes had no serial record.

**Fix.** A cast to a string type of at least 36 characters keeps a key random. A partial index has a record, whose invariant (S23) covers its entries: a row
that enters the index later stores an explicit key. Rows outside the index have no markers, so this record spares no check of another index.

**Cost.** The exceptions of serial keys now apply to such an index. Its first draw needs every region, even for a row outside the predicate.

**Tests.** `TestRandomTextKeyNeedsNoOtherRegion`, `TestS23PartialIndexHasSerialRecord`.
