# An enum's array type had the name of another enum

Found by a model comparing catalogs with PostgreSQL 15. With the enums `en` and `_en`, `pg_type` had two rows named `_en`, so a driver that looks a type up by name could get the wrong one.

**Cause.** An array type's name was always its element's with one underscore.

**Fix.** It gets further underscores while that name is in use. The name is derived, in the order of creation, so nothing stored changes.

**Elsewhere.** `information_schema.columns.udt_name` and casts use the same name.

**Difference.** PostgreSQL keeps the longer name after the other enum is dropped. Names that are truncated to 63 bytes were [made distinct later](inventory-of-remaining-cases.md).

**Cost.** Up to 63 map lookups for each such name, not measured. **Test.** `enum_array_names.sql`, recorded from PostgreSQL 15.
