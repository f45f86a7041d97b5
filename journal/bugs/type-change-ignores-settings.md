# A type change ignored the settings

Found by a model reviewing stored values. Under `DateStyle = 'ISO, DMY'`, `ALTER day TYPE date USING day::date` turned `01/02/2020` into January 2.

**Cause.** Every writer converts its own rows during an online change, so all use one fixed `types.Env`. It held only the time zone and the start time.

**Fix.** `schema.Change` records the other three settings too. Names of `reg*` values come from the session, since such a conversion runs in one
transaction. That rule had missed arrays of those types. Running every conversion that depends on a setting in one transaction would have been shorter, but
would block writers for a common migration.

**Elsewhere.** [Volatile defaults](online-default-uses-writer-session.md) had the same fault. A new `CHECK` that is not immutable is validated in the statement's session already.

**Test.** `internal/sql/ddl/testdata/portable/type_changes.sql`, recorded from PostgreSQL 15.

**Cost.** The descriptor of a table with a change in progress has four further optional fields.
