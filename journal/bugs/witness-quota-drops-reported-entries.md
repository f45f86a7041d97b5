# A witness at twice its quota dropped entries that it had reported

**Found by** a model, in the first run of the quota on a cluster: nine processes in three regions, `export = all`, and disks of 1,200 MiB in the two other regions.

**How it showed.** Those disks were filled to just above their reserve, so the standby paused and had no successor. Clients wrote 8 MB a second. At 256 MiB the witness dropped the older half
of its log, which the frontier had passed and no checkpoint covered. After the loss of the home region the recovery was refused. With `--accept-partial-transactions` it lost 636 of 1,563
acknowledged region-durable commits, and 191 of 200 balances disagreed with their ledger. One standby with a stalled store also made witnesses drop entries, seconds before its replacement.

**Cause.** [The design](../design/witnesses.md) rejected refusing new entries, because a new standby could then never become contiguous.

| Option | Verdict |
| --- | --- |
| Keep the reported entries, and drop the older half of the later ones | Not built. It needs a release from the middle of a log, and two budgets |
| Refuse entries, but count only those after the newest checkpoint of a standby | Chosen. A new standby resets that count, and the log continues from its checkpoint |

The leader adds that standby only once the frontier has reached the end of the full logs. While another group stalls the frontier, each new standby would pause too, and cost the witnesses two more quotas.

The same run then kept all 1,470 acknowledged commits. In another, the log exhausted the disk and the node exited: twice the least quota equals the least reserve.
So every log is now full once half of the reserve is used (`TestWitnessQuotaEndsAtHalfOfTheReserve`).

**Tests.** `TestFullLogKeepsItsEntriesAndResumesForANewStandby` replaces the test that expected the drop. `TestStandbyOfFullWitnessesIsReplacedOnceTheFrontierHasReachedThem` covers the leader's rule.
No test in CI fills a cluster's quota, which takes 256 MiB for each witness.

**What remains.** A node counts as low on space for five minutes after it has space again, and cannot become a standby meanwhile. In one run with all six disks nearly full,
the frontier resumed about 305 s after they were freed. No commit was lost.
