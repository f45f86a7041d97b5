# Open: `ON CONFLICT` ignores the session's time zone

Found by a model testing [the fix for arrays of dates](date-array-in-conflict-target.md), whose entry mentions this limit. In `Europe/Berlin`, a target with a `timestamptz` array literal got `42P10` for the index with that very predicate.
In another zone than that of the index's definition, a scalar literal for the same instant got `42P10`, and the same text for another instant matched.

**Cause.** Sessions of all zones share a plan, so `isSameLiteral` reads a scalar in the zone of the definition, and an array in UTC. No fix has been attempted.

**Test.** `conflict-target-ignores-time-zone.py`.
