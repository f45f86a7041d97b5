# A cast ignored `USAGE` on the schema of an enum

Suspected by a model, and confirmed against PostgreSQL 15. `enum_range(NULL::private.mood)` worked for any role.

**Cause.** Type names were resolved without a check, because stored expressions take the same path and must work for everyone.

**Fix** (9ccd8ca). The statement's own tree is checked, if it names an enum.

**Other places.** Column definition lists, `PREPARE`, arguments of `EXECUTE`, and expressions in DDL.

**Test.** `enum_schema_usage.sql`.
