# `MSK` in a skipped hour

Found by a model comparing results with PostgreSQL's.

**Cause.** A time that a zone skips takes the offset from before the change. For an abbreviation, PostgreSQL then looks up what it meant at the resulting instant.

**Fix.** `InterpretInZone` does so for `MSK`, which covers literals, `AT TIME ZONE` and `make_timestamptz`. `Europe/Moscow` and `YEKT` already matched.

**Test.** `ddl/testdata/portable/literals.sql`.
