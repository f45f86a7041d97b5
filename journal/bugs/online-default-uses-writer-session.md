# An online default ran in other sessions

Found by a model testing schema changes. During `ADD COLUMN label bigint DEFAULT nextval(...)`, another session's `UPDATE` changed its `lastval()`, or failed with `42501`.

**Cause.** A writer fills the hidden column of each row that it writes, and did so with its own session.

**Fix.** It uses the settings and the role in `schema.Change`, and draws directly from the sequence (`dml/fill.go`). A default that needs more of the session,
such as `current_user`, makes the change run in one transaction. The list names the functions that are safe, so a new function is safe by default.

**Elsewhere.** NULL marks a row as unfilled. If the default returned NULL for a writer, the backfill filled the row again and left the writer's index entry. It now deletes that entry.

**A wrong guess.** The first version missed the `Once` node around the argument of `nextval`, so `ADD COLUMN ... serial` was no longer online. An existing test hung on it.

**Tests.** `TestOnlineDefaultHasTheSessionOfItsStatement`, `TestOnlineDefaultThatReturnsNullLeavesNoStaleIndexEntry`.

**Cost.** Writers wait for an `ADD COLUMN` whose volatile default reads the session.
