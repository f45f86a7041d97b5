# Three settings kept wrong values

Found by a model testing clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `lock_timeout = '100 '` was 100 s | With a space the number was read as an interval | Every duration is trimmed |
| `RESET ALL` kept a value that `SET LOCAL` hid | It compared only the values in force | It also compares those that outlast the transaction |
| `SHOW role` kept the old role after `SET SESSION AUTHORIZATION` | The role was cleared, but not its text | Both are |

**Test.** `set_config.sql`, recorded from PostgreSQL 15.
