# Polymorphic domains made an index of 0.4.0 miss rows

**Found by** a model that tested [the previous fix](polymorphic-result-skips-domain.md) against PostgreSQL 15 and the data of 0.4.0. No release has the first two bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 0.4.0 had indexed `third(m)`, a polymorphic function of a domain over `numeric(5,2)`. After the upgrade the index found 0 rows, and a scan 1 | The result was now rounded to the domain, but the entries were not | An `IMMUTABLE` routine binds the base type if the domain has a modifier, as in 0.4.0 |
| `get_first(label, NULL)` got `23502` for a `NOT NULL` domain | PostgreSQL inlines a SQL function, and never evaluates that argument | An untyped `NULL` reaches a SQL function unchecked |
| `negate(NULLIF(p, 0))` got `23514`, and a function returned `NULLIF`'s `NULL` as a `NOT NULL` domain | `NULLIF` kept its argument's domain | It has the base type, as in PostgreSQL |

**Rejected, by reasoning.** Binding the base type only in stored expressions: a query would then disagree with its index, and a quoted body is compiled without knowing its caller.
Telling users to rebuild: until then, and while both releases run, lookups would silently miss rows.

**What remains.** The first fix [restores the old bug](../../test/knownissues/function_type_test.go) for those functions. Ending that needs a record of the release that built an index.
An indexed function can still observe a domain without a modifier, through `pg_typeof`, an overload or a handler; the upgrade guide says so.
A literal other than `NULL` is checked against the domain even if a SQL function skips it, which PostgreSQL accepts when it inlines the call.

**Tests.** `polymorphic_domains.sql`, and `internal/sql/routine/testdata/differences.sql`.
