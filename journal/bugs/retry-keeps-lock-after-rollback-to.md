# After a retry, `ROLLBACK TO` kept a later lock

Found by a model testing clients. An advisory lock that followed a savepoint outlasted `ROLLBACK TO` if the server had retried the block.

**Cause.** A retry keeps the grants of its earlier attempt. A savepoint records the number of held locks, which then included them.

**Fix.** Those grants stay held, but count only once the retry requests them again.

**Elsewhere.** `LOCK TABLE` had the same defect. A lock that only the first attempt had requested lasted until the commit, and now ends with the retry.

**Test.** `TestRetryKeepsOnlyTheLocksThatItRequests`.
