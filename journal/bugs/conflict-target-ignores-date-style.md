# `ON CONFLICT` ignored `DateStyle`

Found by a model comparing upserts with PostgreSQL 15. Under `DMY`, `ON CONFLICT (k) WHERE day > '01/02/2020'` got `42P10` for the index with that very predicate, and `'02/01/2020'` matched it.

**Cause.** Sessions of both orders shared a plan, so the target's dates were read as `MDY`.

**Fix.** The order is part of a plan's key. A prepared statement keeps the one under which it was parsed.

**Elsewhere.** Other literals are converted at each execution. A target's `timestamptz` is still read in the zone of the index's definition.

**Cost.** Sessions of different orders compile a statement separately. **Test.** `conflict_date_style.sql`, recorded from PostgreSQL 15.
