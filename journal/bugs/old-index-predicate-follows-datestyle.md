# An index predicate from 0.1.0 followed each writer's `DateStyle`

**Found by** a model testing the operator's tools.

**How it showed.** Release 0.1.0 created a unique index `WHERE placed > '01/02/2020'`. After a restore of its backup, a session with `DateStyle = DMY` inserted
a duplicate, and a query through the index missed that row. After an upgrade in place, a partial index missed such a row too.

**Cause.** 0.1.0 stored the literal's text, and had no `DMY`. Each session parsed that text with its own settings.

**Fix.** The compiler reads such a literal in an index as `MDY`, and respells it in ISO form, so the planner does not take it for the same text in a `DMY` query.
Later releases store no such literal in an index. The index upgrade repairs the entries that `DMY` sessions wrote under 0.2.0.

**Elsewhere.** Index expressions and generated columns, a generated region column included, had the same mistake and have the same fix. Views, checks and defaults
from 0.1.0 later got the same fix for `date` and `timestamp` (`TestOldLiteralsOfViewsChecksAndDefaultsIgnoreDateStyle`). One with a `timestamptz` must still be recreated: nothing records its zone.

**Cost.** No format changes, so `pg_get_indexdef` and a dump show the old text. As with a new index, a query must spell the date in ISO form to use the index.

**Test.** `TestOldIndexLiteralsIgnoreDateStyle`.
