# An upgrade changed stored catalog references

**Symptom.** Found by a model testing upgrades. `'pg_settings'::regclass` and `'pg_backend_pid'::regproc`, stored by 0.2.0, read as `pg_indexes` and
`pg_advisory_lock_shared` in e00228e.

**Cause.** These OIDs were indexes into lists, which shift whenever a release adds an entry.

**Fix.** `pgcatalog/oids.txt` fixes the OIDs of e00228e. Types, schemas, roles and catalog tables already had fixed ones, and no stored type refers to
an operator.

**What remains.** Values that 0.1.0 or 0.2.0 stored are not converted. A value does not record its release, and a table that has been used with
e00228e can have both numberings. The changelog gives the manual step.

**Test.** `TestBuiltInObjectsKeepTheirOIDs` fails for a view or function that the file lacks.
