# `ON CONFLICT` ignored the session's time zone

Found by a model testing [the fix for arrays of dates](date-array-in-conflict-target.md), whose entry mentions this limit. In `Europe/Berlin`, a target with a `timestamptz` array literal got `42P10` for the index with that very predicate.
In another zone than that of the index's definition, a scalar literal for the same instant got `42P10`, and the same text for another instant matched.

**Cause.** Sessions of all zones shared a plan, so `isSameLiteral` read a scalar in the zone of the definition, and an array in UTC.

**Fix.** It reads both in the session's zone, and marks the plan as valid only there. A prepared statement keeps the zone in which it was parsed.

**A regression.** A model testing that fix found that `WHERE created_at >= '2024-01-01'`, repeated from an index of a UTC session, now got `42P10` in New York. The literal is a later
instant there, so PostgreSQL proves the index's predicate from it. The proof orders only constants, so `evaluateInstants` now gives it the values of both sides, except of `'now'` and the like.

**Elsewhere.** Other literals are converted at each execution, so their plans stay shared.

**Cost.** Each zone compiles such a statement separately. As in PostgreSQL, the index's text now gets `42P10` in a zone where it does not imply the index's predicate.

**Test.** `conflict_time_zone.sql`, recorded from PostgreSQL 15.
