# A type change lost implicit casts

Found by a model testing clients. After `numeric` became `bigint`, `cents / 100` in a check or index divided as integers. A `varchar` column with
`CHECK (status IN (...))` could not become an enum.

**Cause.** Stored text has no implicit casts, and [only those of string literals](type-change-reinterprets-literals.md) were added.

**Fix.** The same comparison of two compilations now covers every implicit cast between numbers or between strings. Two kinds get none: casts for which
PostgreSQL has a mixed operator ([at first too many](type-change-loses-widening-cast.md)), and numbers that are now compared as integers.

**Elsewhere.** Dates and timestamps have mixed operators too.

**Test.** `type_change_casts.sql`, recorded from PostgreSQL 15.
