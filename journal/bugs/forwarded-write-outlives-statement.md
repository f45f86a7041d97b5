# A forwarded write outlived its statement

Found by three models, testing the core, clients and histories. A write to a cut-off region committed at the heal, 11 to 15 s after it was cancelled. One sent under
an advisory lock overwrote the next holder's write after 45 s. Without a fault, an insert waited 12 s for a lock despite a timeout of 500 ms.

| Cause | Fix |
| --- | --- |
| Cancelling a request in flight makes its outcome unknown, so the gateway ignored the statement's context, also between attempts | No attempt starts after an interruption. Only one in flight is awaited |
| The receiver started its 2 s on arrival, however late | The request carries its time of sending and the rest of `statement_timeout`. An expired one is declined, and a batch of combined updates has its earliest deadline |
| The commit got another 15 s, which covered its lock waits | Removed. The commit protocol already ignores an interruption where that would lose the outcome |
| Only the gateway can check the lease of an advisory lock | A session that holds one forwards no write |

The deadline is exact to within the clock offset. A declined statement runs at its gateway, unless it has been interrupted.

**Other places.** After a lost reply the gateway releases its table locks while the statement may still run. The receiver now declines before its commit if a
`LOCK TABLE` conflicts. The first test for that killed the gateway, and showed nothing: the locker then took 4 s, by which time the statement had ended.

A write that itself took a session-level advisory lock could be neither forwarded nor restarted, and always got `40001`. It now continues at its gateway.

**Cost.** A single write to another region under an advisory lock is a global transaction instead of one round trip. The request's new field is part of protocol version 4.

**Tests.** `TestInterruptedWriteIsNotForwardedAfterACut`, `TestForwardedCommitIsInterruptedInALockWait`, `TestForwardedWriteExpiresInTransit`,
`TestWriteUnderAnAdvisoryLockStaysAtItsGateway`, `TestForwardedWriteObeysATableLockWithoutItsGateway`.
