# A hashed list ignored `set_config`

Found by a model testing SQL fixes. `id IN (current_setting(...)::int, ...)` with 9 or more items ignored a `set_config` of the same statement.

**Cause.** The array was evaluated again, but its hash set was built once per execution.

**Fix.** The set is rebuilt when the array follows settings and `SettingsVersion` has changed.

**Test.** `ddl/testdata/portable/set_config.sql`.
