# Recovery by replay to one timestamp

## Problem

The [first recovery](region-recovery.md) took the most advanced replica of each group, and then searched for a rollback that removed partial commits. Nothing stored
the history that this needs, so it had grown four partial ones: retained versions, shared commits, copies of commit records, and records of table rewrites. Each had a
limit, and ten known issues of lost data were cases beyond a limit. With one read replica 12 s behind under load, a recovery left 193 of 600 balances in disagreement with their ledger.

With witnesses and the export frontier, every group's log exists outside its region through a timestamp that no global commit depends beyond.
[The design page](../../docs/recovery-design.md) has the resulting algorithm. This entry has the choices within it.

## Where the replay writes

| Option | Verdict |
| --- | --- |
| Reload the standby itself, and flush into its store | Its running replica has versions above T, and an interrupted run would have changed the only checkpoint. |
| Replay in memory, over the standby's store | Needs no copy, but the log after a paused standby's checkpoint is bounded only by the witnesses' disk quota. |
| Copy the store to a temporary database, and flush there | Chosen. One path for all sizes, and a restart deletes it. It costs a local copy, and disk space for up to eight groups on a node. |

The plan needs only attempts and owned spans. It runs the same replay with the flush timestamp at its maximum, so the version table ignores every write and nothing is copied.

## Corrections to the design

- **The check must precede the fence.** The design fenced first. A fence is permanent, so a refusal would have left no way to bring the nodes back. The check now runs twice.
- **A checkpoint's timestamp was that of its newest version.** A pending prepare or a release adds no version, so a standby could store one above F. The timestamp now covers both.
- **A new group can lag without limiting F.** Until the commit that assigns it a span, F rises without it. T as the plain minimum of the witnesses then fell below Required,
  a refusal within k. The global log now keeps that commit's timestamp, through which the group is empty.
- **Required rises again once T is stored,** by the watermarks of the new groups. A repeated run would have refused. Required is stored with T.
- **A participant without writes can have a commit above T in its checkpoint,** since the outcome adds no version. "Commit if one participant has the commit" would have kept it in part.
- **A move can hide a partial commit from the list for a single group.** Its target may have imported one row of a transaction that the source's exported log lacks. No group lists that commit, so the plan refuses by the acquisition's timestamp.
- **A pending attempt that a lost group lacks is no reason to refuse.** The survivors still have its locks, and abort it as a whole.
- **T from the witnesses alone lost a commit that a surviving voter had.** `TestS24RecoveriesAfterRestartWithEarlierClocks` showed it: two of three nodes are lost, and the third does not know its last entry to be
  committed, so no witness gets it. The longest logs are now preferred if they pass the checks for single groups.
- **After a global recovery T is capped at the higher of F and Required.** The primary of two regions waits for no export, so its Required can exceed F, and a cap at F would refuse. Both precede every lost entry.

## Bugs that tests found

- With a small memory budget, the commit that retires the fenced groups became a bulk transaction. The global state machine does not see the rows of one, so the region stayed marked as destroyed,
  and a repeated command recovered it again. Commits of the topology now never become bulk transactions.
- After a global recovery the read replicas resumed their flushes, and passed the frozen F. Where the standby was lost too, that turned a possible recovery into a refusal. They now stop at F.
- The cap at Required assumed that Required is frozen with F. With k = 0 it was not: the commit of a move that had waited through the outage raised it by 21 s, and T followed.
  A region that a global recovery has frozen now accepts no dependency above F, whatever its k.

## What stays

The design deleted the skipping of object identifiers and column numbers after a global recovery. That holds only for whole regions. In a cluster of one region, a
surviving voter can have rows of a table whose creation is lost, and a new table would inherit them. So the skip stays. Records of filled columns stay for backups.

The repetition of other rewrites is deleted. A table's rewrite is published only after its export, so only a recovery with partial transactions can lack its rows.

## What has no fix

**A split cluster.** Compare two histories: the majority is destroyed, or all its messages to the minority are lost. The minority receives the same messages in both. A recovery that
is available in the first therefore also runs in the second, and only an outside arbiter can tell them apart. That is the operator: the command refuses unless `--destroyed` names each
unreachable region, and the old majority exits once it reaches a survivor.

**A repeated sequence value.** A reservation commits with a majority of the global voters. Waiting for every region instead would stop `nextval` whenever one is cut off. So a majority
can hand out any number of values, or run `setval`, with no survivor knowing, and no finite skip is enough. No kept row has such a value, because T is capped, and a backup from
the lost period is refused. For the values that only clients saw, the recovery skips 2^26 and lists the sequences.

### Checked by a second model

**The argument on the split holds,** and a one-way cut behaved like a complete one. But `--destroyed` guards only whole regions. In virtual time, the isolated node of a region of three, with only a global table,
split its cluster with `--accept-data-loss` alone, after the printed warning. A leaderless regional group would make it ask for `--destroyed` or `--accept-partial-transactions`.

A third model confirmed the argument from reading, with one unstated premise: the majority must keep committing through a cut of any length. A lease from every region would prevent the split, and give that up.
The gap in the guard does have a fix, which is not built: the operator could name each unreachable global voter, as `--destroyed` names each region.

**The argument on sequences holds only for `setval` and `RESTART`.**

- For `nextval` a fix exists. Reservations could stay within the skipped distance of the last position that every region has synced. That stops `nextval` only after 2^26 values in one cut, not in every cut:
  22 minutes at 50,000 values a second, or 2,047 values of a `smallserial`. It trades promise 5 for uniqueness beyond k, and is not built. [A later entry](sequences-after-global-recovery.md) has the precise conflict, and a larger skip for `bigint`.
- "No kept row has such a value" is false with `--accept-partial-transactions`, the only way in a cluster of one region. After 3,000 lost values of a `smallserial`, the check found no violation,
  and 953 values were then stored twice. It now reports a sequence that is behind the column that owns it (`TestS21RecoveryReportsASequenceThatIsBehindItsKeptRows`).
  It does not advance the sequence, because an explicit key near the maximum would exhaust it. Sequences without an owner are not checked.
