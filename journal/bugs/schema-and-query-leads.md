# Leads in schemas and queries

Models that tested e00228e saw these once, or suspected them from the code. Each was run again, on three processes or in the test that its entry names.

| Lead | Outcome |
| --- | --- |
| Referential actions run per constraint | [Fixed earlier](referential-action-order.md) |
| A type change reinterprets a `CHECK`, or ignores `USING` on a generated column | [Fixed earlier](type-change-reinterprets-literals.md) |
| A lowered `MAXVALUE` exhausts a sequence | [Its entry](lowered-maximum-exhausts-sequence.md) |
| A volatile default that returns NULL leaves an index entry | [Fixed earlier](online-default-uses-writer-session.md) |
| Forwarded draws omit their state | [Fixed earlier](retry-reuses-sequence-values.md) |
| `(ROW(nextval(...), ...)).*` runs once per field | It returns 1 and 2, as in PostgreSQL |
| A prepared statement keeps a type modifier | [Fixed earlier](prepared-statement-keeps-modifier.md) |
| `42704` for a custom setting after `SET LOCAL` | [Fixed earlier](set-config.md) |
| A date beyond the last timestamp fails in `IN` | [Fixed earlier](in-list-with-column-types.md) |
| `3_000_000_000` is refused | Harmless: it gets `22P02`, and PostgreSQL 15 has no such literals |
| `GRANT ALL` with a partial grant option fails | [Fixed earlier](ddl-without-create-privilege.md) |
| JDBC's `{? = call f(?)}` gets `42883` | Still wrong. The driver sends the result as a parameter of type `void`, which a call now ignores. Test: `TestFunctionCallIgnoresVoidParameters` |
| The statement cache charges only text | [Fixed earlier](statement-cache-ignores-plans.md) |
| A fetch loads 512 rows of any size | [Fixed earlier](point-reads-of-wide-rows.md) |
| `colocate_with` exposes split keys | [Still wrong, and fixed](colocation-exposes-split-keys.md) |

A cut-off node also accepts the logins of a dropped role for `max_login_staleness`. `TestRoleDroppedDuringACutChangesNothingAndReadsNothingNewer` and
`TestOpenBlockOfADroppedRoleCannotChangeASequence` found no way for that role to change anything, or to read a later commit.
