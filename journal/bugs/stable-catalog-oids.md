# An upgrade changed stored catalog references

**Symptom.** Found by a model testing upgrades. `'pg_settings'::regclass` and `'pg_backend_pid'::regproc`, stored by 0.2.0, read as `pg_indexes` and
`pg_advisory_lock_shared` in e00228e.

**Cause.** These OIDs were indexes into lists, which shift whenever a release adds an entry.

**Fix.** `pgcatalog/oids.txt` fixes the OIDs of e00228e. Types, schemas, roles and catalog tables already had fixed ones, and no stored type refers to
an operator.

A cluster that is upgraded or restored from 0.1.0 or 0.2.0 keeps that release's numbering, so no key, array or index needs a rewrite. The directory's
format version or the backup's manifest identifies the release, and the catalog records the numbering for later nodes and backups. On real processes,
every OID of both releases kept its name, except that of the removed `strpos(bytea, bytea)`.

**What remains.** Values that an earlier upgrade, to 0.2.0 or e00228e, has already changed. No fix is possible: `pg_settings` stored by 0.2.0 and `pg_indexes`
stored by e00228e are the same number, in rows of the same format, and an update or a restore replaces a row's timestamp.

**Cost.** A field in root's descriptor, and the file `oid-numbering` in an upgraded directory.

**Tests.** `TestUpgradeKeepsBuiltInOIDs`, `TestRestoreKeepsBuiltInOIDs`. `TestBuiltInObjectsKeepTheirOIDs` fails for a view or function that the file lacks.
