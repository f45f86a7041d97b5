# A retry repeated `setval`

Found by two models, testing schema changes and clients. After one `setval(1000)` in a retried query string, other sessions drew 1001 to 1003 twice.

**Cause.** `setval` commits in a transaction of its own, and each attempt ran it again.

**Fix.** The session records the call, and a retry skips it. A retry that has another argument, omits the call, or needs a new value from before it ends in
`40001`. Ending all retries at `setval` would be simpler, but would fail the usual last statement of an import on any conflict.
Another argument was [later allowed](setval-ends-retries.md).

**Other places.** A forwarded statement could call `setval` at its gateway, in its home region, and at the gateway again. It now stays at the gateway.
The list below showed one more bug: after `pg_advisory_unlock_all`, a retry ran the earlier statements again without their locks.

| Effect that outlives a rollback | In a retry | Test |
| --- | --- | --- |
| `nextval`, `currval`, `lastval`, settings | Reused or restored | `TestUnseenConflictsAreReplayed` |
| `setval` | Skipped | `TestRetryDoesNotRepeatSetval`, `TestForwardedStatementCallsSetvalOnce` |
| `setval` of a sequence that the transaction created or restarted | Repeated on the new state | `TestRetryRepeatsSetvalOfItsOwnSequence` |
| Session-level advisory locks, `PREPARE`, `DEALLOCATE`, cursors, `DISCARD SEQUENCES` | There is none | `TestLastingEffectsEndRetries` |
| Bound portals | Kept | `TestReplayedSavepointRollbackKeepsLaterPortals` |
