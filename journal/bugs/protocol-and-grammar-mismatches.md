# Wrong assumptions about the protocol and the grammar

Found by a model reviewing the code against its dependencies. Each case was compared with PostgreSQL 15.

## `Execute` waited for the next message

A `Sync` after it makes a statement its whole transaction, which allows forwarding and a commit in the same request. A client that sent none got no `CopyInResponse` and no error, and its `COMMIT` did not run.

| Option | Outcome |
| --- | --- |
| Look only at buffered bytes | Rejected: a `Sync` in the next segment or buffer would cost a remote write further round trips, at random |
| Skip the wait for `COPY` and in blocks | Rejected: errors and side effects of other statements would still wait |
| Wait at most 300 ms | Chosen. If the next message is already buffered, no timer is set |

## A half-closed socket counts as lost

This is unchanged, and safe. A client that shuts down its sending side during a statement of over a second gets `08006`. Its transaction is rolled back, or it gets `40003` during a commit, so no answer is wrong.
TCP shows a half-close and a close alike until the server writes. PostgreSQL ended the same `pg_sleep(3)` with "connection to client lost" under `client_connection_check_interval = 1s`. It answers by default only because it
does not check, so the locks of a dead client stay. Probing with a message was rejected: a second goroutine would have to write between the session's messages.

## pg_query has the grammar of version 17

| Mismatch | Fix |
| --- | --- |
| `1_000` and `0x1F` worked, but `10_000_000_000`, `1_000.5` and `0xFFFFFFFFFF` got `22P02` | The parser respells them in decimal, so dumps suit version 15. Rejecting all, as that does, would break working programs |
| A type named `json_value` or `merge_action` needed quotes | All newer restricted keywords get [the substitution of `system_user`](dump-fails-on-valid-schema.md), except `json`, which is a type in both versions |
| Every error was `42601` | A table of the messages that have another code, derived from the grammar's source |

PL/pgSQL is not parsed at all, so its lack of a typed tree and a stack bound has no effect.

**Tests.** `TestExecuteRunsWithoutSyncOrFlush`, `grammar_errors.sql`, `newer_keywords.sql` and `differences.sql`.
