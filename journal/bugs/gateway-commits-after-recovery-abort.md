# A returning gateway committed a transaction that a recovery had aborted

**Found by** a model testing the recovery of regions.

**How it showed.** A direct transfer was prepared in two regions. One of them was lost, and the gateway, in a third, was cut off with
`unavailable_timeout = '90s'`. The cut healed between the recovery's final plan and `Recovered`. `COMMIT` succeeded, the balances summed to 210
of 200, and the command counted no transaction as kept in part. After a later heal, `COMMIT` fails with `40001` and the sum is 200.
With default timeouts, a gateway that was paused under load and resumed at the final plan left 3, 8 and 18 such commits, in three of six runs.

**Cause.** The recovery aborted the attempt in the lost group, because no participant knew of a commit. The surviving group kept it pending
until the lost group had retired, and nothing bound it to that abort. The gateway had the lost group's response, so it queried only the
survivor, committed, and `Machine.Finish` accepted its notice.

**Fix.** The recovery now [commits an attempt that every participant has prepared](paused-gateway-acknowledges-aborted-commits.md). It still aborts one
that a source lacks. So a survivor ignores a gateway's commit, in a notice or a dependency request, if `mayRecoveryDecide` holds: a participant is
fenced, the node's global replica is more than a read lease behind, or its clock is not trusted. It takes the outcome from a query, or from the recovery, whose notice has
`IsFromRecovery`. A dependent attempt lists only its coordinator, so any fence in the coordinator's region counts.

**Why it holds.** The recovery reads the survivors a read lease after the fence. A survivor accepts a gateway's commit only before that: within the
attempt's `ValidThrough`, which the gateway's lease bounds, or while its own global replica proves that no fence is that old. The check and
the commit happen under the replica's mutex, which the recovery's summary and queries also take, so a pause between them changes nothing.

**Remainder, by reading.** A survivor's own query may have the lost group's answer from before the fence, and be paused until after the recovery's
decision. If the source lacks that prepare, the commit is kept in part and not counted.

**Test.** `TestS20SurvivorIgnoresACommitThatARecoveryMayHaveAborted`.

**Cost.** A leader whose global replica lags by over 2.4 s resolves late notices by queries. So does, for good, a dependent attempt whose notice is late
and whose coordinator's region was once recovered. Not measured. The flag uses a free bit of the notice, which earlier builds ignore, so the protocol
keeps its version. A recovery step that an earlier build runs cannot finish commits on a leader of this one, and times out.
