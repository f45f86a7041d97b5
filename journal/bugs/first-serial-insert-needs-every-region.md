# A table's first serial insert needed every region

**Symptom.** Found by a model comparing the promises (B13). While one region was cut off, the others got `58R01` for the first insert into a new table with a serial key.

**Cause.** Without a serial record, explicit keys leave no marker (S23). So the first draw had to read the highest keys of every region.

**Fix.** `CREATE TABLE` and `TRUNCATE` write a record for the empty index, if its column has a sequence default and the table has several homes. An explicit key then writes one marker
that stands for all keys. A run that starts without that marker reads no region.

**Rejected.** Starting the sequence's real run with the table: a load of explicit keys would write a global marker for every 64 of them, and a `setval` would void the record.

**Cost.** The first explicit key of such a table writes one global row. Not measured.

**What remains.** A run that starts over stored keys, after `setval`, a restore or a rewrite, needs every region: the cut-off one may hold the drawn key.
So does the first draw of a table that `ALTER TABLE` or an earlier release has given its index.
Starting the run in `setval` was considered from reading, and not built. It would make `setval` wait for every region, and it would miss explicit keys without a `setval`, and a dump,
which adds its keys afterwards. Once the cut has begun no fix is possible: the one marker for all keys does not say which of them the cut-off region holds.

**Tests.** `TestFirstDrawOfAnEmptyTableNeedsNoOtherRegion`. `TestS23FirstDrawFindsAnExplicitKey` and `TestS23FirstDrawRacesWithAnExplicitKey` guard uniqueness.
