# `ON CONFLICT` did not match a predicate with an array of dates

Found by a model testing [the fix for `DateStyle`](conflict-target-ignores-date-style.md). Under `DMY`, a target with `day = ANY ('{01/02/2020}')` got `42P10` for the index with that predicate.

**Cause.** Only scalar date and time literals were compared by value. An array was compared as text with the index's normalized one.

**Fix.** Arrays of all those types are compared by value too. The elements of a `timestamptz` array are read as UTC, so in other zones they need an offset.

**Test.** `conflict_date_style.sql`.
