# A statement before `Flush` or `Close` counted as part of a block

Found by a model testing the protocol. `DISCARD ALL`, `CREATE DATABASE`, `DROP DATABASE`, and `CREATE` or `DROP INDEX CONCURRENTLY` got `25001` if any message
lay between their `Execute` and `Sync`. PostgreSQL 15 runs them as the first statement of a pipeline, and commits at once.

**Cause.** `runStep` set `isSingleStatement` only if `Sync` was the next message.

**Fix.** `Session.Execute` makes such a statement the last of its transaction if it is also the first. The only other statements that refuse a block are
`COPY regionsql.backup` and `COPY regionsql.recovery`. They still need `Sync` next, or a simple query.

**Test.** `TestScripts/postgres/own_transaction`, recorded from PostgreSQL 15.
