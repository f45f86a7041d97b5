# `SET TIME ZONE INTERVAL` lost its unit

Found by a model testing clients. `INTERVAL '-8' HOUR` set an offset of 8 seconds.

**Cause.** The literal was read without the modifier of its cast.

**Fix** (6413a32). It is read as the cast's type. Days and months are refused, as in PostgreSQL. A first attempt left invalid text to the setting, which took it for a POSIX zone.

**Other places.** `ALTER ROLE` and `ALTER DATABASE ... SET` had their own copy without intervals, and now share the code.

**Test.** `time_zone_interval.sql`, `TestStoredTimeZoneMayBeAnInterval`.
