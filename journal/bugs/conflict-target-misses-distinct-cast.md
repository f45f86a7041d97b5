# `ON CONFLICT` missed a predicate with `IS DISTINCT FROM`

Found by a model testing clients. `WHERE m IS DISTINCT FROM 0` got `42P10` for an index with `(0)::numeric`, which is how `pg_dump` writes that predicate.

**Cause.** The compiled test held its operands twice: converted for the comparison, and as written for the NULL tests.

**Fix.** It converts them first, as `NULLIF` does. That also replaces the special case for string literals in conflict targets.

**Elsewhere.** `NULLIF` already matched.

**Cost.** Not measured. **Test.** `conflict_casts.sql`, recorded from PostgreSQL 15.
