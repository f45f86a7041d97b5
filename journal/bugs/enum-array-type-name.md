# The name of an enum's array type was unknown

Found by a model testing clients. `'_mood'::regtype` got `42704`, although the catalogs show that name, so TypeORM could not plan a migration.

**Cause.** Only built-in array types were found by name.

**Fix.** A name that no enum has is tried without its underscore. Stored text spells it `mood[]`, which renames already follow.

**Test.** `enum_schema_usage.sql`, recorded from PostgreSQL 15.
