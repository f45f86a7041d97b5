# Open: a statement before `Flush` or `Close` counts as part of a block

Found by a model testing the protocol. `DISCARD ALL`, `CREATE DATABASE`, `DROP DATABASE`, and `CREATE` or `DROP INDEX CONCURRENTLY` get `25001` if any message
lies between their `Execute` and `Sync`. PostgreSQL 15 runs them as the first statement of a pipeline, and commits at once.

**Cause.** `runStep` sets `isSingleStatement` only if `Sync` is the next message. No fix has been attempted.

**Test.** `statement-before-flush-counts-as-block.py`.
