# A pipeline got `40001` without a retry

Found by two models, testing the core and clients.

| Case | Cause | Fix |
| --- | --- | --- |
| A conflict after a lock or a long statement | Parse and Bind read the schema, which can move the snapshot, and only Execute retried | They retry too |
| 5,000 statements | An undocumented limit of 4,096 statements and 4 MiB | The documented limits of results and input apply, and the node's memory limit |
| A statement after `COPY FROM` | The input was kept only for the `COPY` itself | It is kept for the request |
| `42P05` after a failed pipeline | A retry failed at an earlier statement, so the client took later Parse messages for skipped | Those, and Close messages, are undone |

The original reproduction ran a query before its `COPY`. That `40001` is right, because the request for `COPY` data delivers the query's result.

**Tests.** `TestConflictInParseIsReplayed`, `TestLongPipelineAndCopyAreReplayed`, `TestFailedReplayUndoesLaterParseAndClose`.
