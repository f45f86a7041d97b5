# An assignment to one field or element gave a false `23502`

**Found by** a model, as a lead. Another confirmed it against PostgreSQL 15.

**How it showed.** `UPDATE t SET p.a = 5` failed if `p` was NULL and had another field of a `NOT NULL` domain. So did an assignment beyond the end of an array of that domain, also in PL/pgSQL.

**Cause.** The result was checked as a whole, with every field and element.

**Fix.** That check skips NULL parts. The assigned value has its own check, and the domains over the containing values are still checked.

**Remaining.** As in PostgreSQL, a dump cannot load such a value. Unlike there, a later assignment of the whole value to a column checks all its parts.

**Test.** `domain_parts.sql`, recorded from PostgreSQL 15.
