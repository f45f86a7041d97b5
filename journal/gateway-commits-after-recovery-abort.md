# A returning gateway committed a transaction that a recovery had aborted

**Found by** a model testing the recovery of regions.

**How it showed.** A direct transfer was prepared in two regions. One of them was lost, and the gateway, in a third, was cut off with
`unavailable_timeout = '90s'`. The cut healed between the recovery's final plan and `Recovered`. `COMMIT` succeeded, the balances summed to 210
of 200, and the command counted no transaction as kept in part. After a later heal, `COMMIT` fails with `40001` and the sum is 200.
With default timeouts, a gateway that was paused under load and resumed at the final plan left 3, 8 and 18 such commits, in three of six runs.

**Cause.** The recovery aborts the attempt in the lost group, because no participant knows of a commit. The surviving group keeps it pending
until the lost group has retired, and nothing binds it to that abort. The gateway has the lost group's response, so it queries only the
survivor. `answerQuery` reports the prepare, the gateway commits, and `Machine.Finish` accepts its notice.

**Fix.** Open. A check on the gateway is not enough, since it may not know of the fence. From the recovery's summary on, the survivor must
neither report such a prepare to a gateway nor accept a commit that does not come from the recovery or another participant.

**Test.** `test/knownissues/testdata/regions/gateway-commits-after-recovery-abort.py`, an expected failure.
