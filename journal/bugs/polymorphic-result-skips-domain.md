# A polymorphic function returned a value outside its domain

**Found by** a model that [checked the suspicions](verdicts-on-suspicions.md).

**How it showed.** `negate(1::positive)` returned -1, where PostgreSQL gives `23514`. Storing that value failed.

**Cause.** Routines shared the rule of built-in functions, which bind a polymorphic type to the base type.

**Fix.** If all typed arguments of a family have one domain, as their type or element type, a routine binds that. Its parameters, outputs and result are then converted like declared ones.

**Failed attempt.** Converting the arguments too refused the `NULL` that an outer join gives a `NOT NULL` domain. An argument that already has the domain is now passed as it is.

**Differences.** `anyelement` arguments that mix a domain with its base type still use the base type, where PostgreSQL finds no function.

[A review](polymorphic-domain-regressions.md) found three regressions, and exempted some immutable functions.

**Test.** `polymorphic_domains.sql`, recorded from PostgreSQL 15.
