# Recovering a lost region, and changing the regions

## Problem

With one region's three disks wiped, the others could not be backed up, their inserts with a cluster-wide unique key failed for good, and
the only way out was to restore all regions from an older backup. Yet a read replica still held the lost rows. Regions were fixed at `init`.

## A regional group is replaced, not revived

| Option | Why not |
| --- | --- |
| Force a new Raft configuration on the best replica | The group's name then stands for two histories. A read replica that was down may be ahead of the source, and two old voters can elect a leader that serves reads. Every message, request and stored replica would need an epoch. |
| The same, but expel every node that missed the recovery | A wiped node gets its identifier back, and so does its old disk. A node of another region that is merely rebooting would be expelled too. |
| An epoch in each transport frame | Relays pass frames of unfenced nodes on, and survivors refuse one another while the epoch spreads. It also costs every message something. |
| **Copy the rows into a new group** (chosen) | The new identifier is the epoch, in messages, requests and storage at once. The copy uses the steps of a move, and retirement already deletes old replicas. A backup is just another source of rows. |

Only the last was built. Its price is a logical copy, and that the source must decide its pending transactions first.

An old node must serve no fresh read. Every fresh statement reads the schema, so a gateway has either applied the fence or relies on a read
lease from before it, and the recovery waits those out. That argument had two holes. The topology followed the global replica on another
goroutine; it is now merged under the replica's mutex, which also removed that goroutine. And a commit can route its writes, wait out a partition,
and validate afterwards; validation and the global leader now refuse a fenced participant. The cost on the request path is a lookup in an empty map.

## Keeping every outcome, or one timestamp

The two goals conflict in one case: a local commit is in the copy of one group and not in that of another. Keeping it breaks atomicity, and can leave
an index without its row. So the recovery keeps everything unless that case occurs. If it does, all sources are read at one earlier timestamp. Stalled
replicas already pin their closed timestamps for bounded-stale reads, so those versions exist. A commit that a group outside the recovery has
applied is never undone. Cross-region commits lie in the future, so a few are always above the chosen timestamp; they are replayed from their
prepares. Where that is not provably serializable, the rollback is refused and the partial commits are counted. An index check follows in every case.

## The global group keeps its identifier

Everything refers to group 1, and nothing can commit, so its fence is sent to each node and saved beside the membership. The fence's time becomes
part of the cluster's name in the handshake. That separates the survivors from all other nodes with no new check per message. The source writes
a Raft log with itself as the only voter, and the others join as they do after losing a disk.

Restarting the survivors in a recovery mode would have been simpler. But read replicas have no log, so a restart drops the newest rows of exactly
the copies that the lost regions need next.

## Regions change in generations

Rewriting every regional-by-row descriptor would have failed each checkout that was open at that instant. Instead the catalog has a list of regions with a
generation, a region is read-only between absent and open, and a step conflicts only with transactions two generations older. Two rows, used alternately,
express that with the existing validation of schema reads. Identifiers are never reused, so a restore now finds regions by name.

## On separate machines

Six machines of 8 cores with the default round trips each ran one region's three nodes and its driver, on 400,000 products. [figures-before-0.3.0.md](../measurements/figures-before-0.3.0.md#changing-and-recovering-regions)
has the figures. The documented procedure worked as written: backup, loss of sa-east's machine under load, replacements at new addresses, a backup
without the region, the plan, the recovery, and three decommissions, after which `node status` had no problems.

- `workload check shop` then found every acknowledged order of the other regions. It also reported 1,237 stock rows that do not match the orders, and one
  oversold product of sa-east. The shop keeps orders and restock records only in their home region, so those came from a backup that was 36 s older than the stock. We
  attribute both findings to that. The review below reproduces and traces them.
- In virtual time the slowest checkouts during a change of regions take one commit wait, 54 ms, longer than the median, as under any schema change (S6). On the machines two or three regions exceeded
  100 ms. us-east was short of CPU throughout. No run without a change was made there, so the share of the change itself is unknown.
- The plan's 15 s are waits: 8 s for an election, and surveys that wait for the destroyed machine.

## What went wrong

- A span that its source had released was reported as complete through the source's closed timestamp, although the target had accepted writes since. The simulation lost such a
  write in one of several runs of seed 3. The release now bounds the timestamp.
- In seed 58 the global leader's region was lost 250 ms before a second region, whose read replicas then held two commits that no surviving global log had. Restoring those commit records is
  not possible: only the record names a transaction's attempts and holds its global writes. A replica now remembers such commits, so that the recovery can count them.
- In seed 44 a global voter lost power while three of seven were absent, and waited for them (S12). That is a loss of the global quorum, so the simulation at first ended only the process in that situation.
- Run right after the loss, the command said that the global group had its quorum: its leader has no lease, and noticed only a second later. Only the test on real processes was that quick.
- The first simulated interruption restarted the node with a group's only read replica, and the plan then said "no copy". The engine is flushed once a minute,
  and the cluster was younger. A read replica whose group has stopped for 3 s now flushes at once. A group is also no longer declared empty while
  a node that may have its copy is unreachable. While the global log is stopped too, the last 3 s cannot be flushed; a restart then lost about 100 commits instead of 10.
- A rollback to a timestamp before a hand-over read the target of the move before its rows had arrived. An index repair after a recovery without partial
  commits pointed to it. The simulation now treats such a repair as a failure.
- A restarted node compared its clock only with its region and the global voters, all of which may be lost. After 15 s it now asks every node.
- Fenced groups were first replaced by group 0 in the directory. Placement follows directory entries to their groups, so the router checks instead.
- A participant that asks a retired group for an outcome used to abort at once, although a later participant might know of the commit.
- A recovered group never reports another watermark, so its partners would have kept their outcomes for ever. The global leader now reports the last one for every retired group.

## Independent review

A model that had written none of this looked for counterexamples. Each row has a test in `internal/recovery` or `internal/sql/admin` that failed before its fix.

| Counterexample | Fix |
| --- | --- |
| A node that alone could not reach the leader took over a healthy global group, and expelled the primary region. | A group whose closed timestamp advances on any reachable node has its quorum. A whole minority that is cut off cannot tell, so both plans warn. |
| A group with its quorum aborted its part of a commit as soon as the fence appeared, although a copy of the fenced group had applied the commit. Nothing counted it. | It waits until the fenced group has retired. The recovery first has it log the commits. |
| After the loss of a `CREATE TABLE` or `ADD COLUMN` with the global log, the next one got the same identifier, and showed the lost one's regional data. | The recovery skips 2^20 OIDs and 32 column identifiers. Those are estimates, and a schema change between the new log and that commit is unprotected. |
| Only a region's recovery ended the serial runs, although reservations and markers are global rows. | The global recovery ends them too. |
| In seed 61 a replica crashed on two outcomes. A returning old leader asks for a commit record that was dropped when its group retired, and logs an abort. | A dropped record means an abort only on a node that has caught up, and whose group has not retired. |
| One attempt lifted its fence on one node, and a second fenced the others. The third expelled those survivors. | A later fence counts as membership too, [unless the node has lost entries](../bugs/excluded-node-rejoins-by-later-fence.md). |
| An open session could recover after its superuser right or password had been revoked. | The stored roles are checked at the statement, and for the global group again after the plan. |
| A recovery login could `SHOW` stored settings beyond `max_login_staleness`. It could read no table. | Every other statement verifies the login first. |
| A snapshot from before the drop of a region failed with `58R01`. | It fails with `40001`, as documented. |

From reading alone: the source checked its fence outside the mutex under which it starts the new log, so concurrent attempts could have started two logs with one term.

**The two exceptions to keeping every outcome.** The rollback is a choice of atomicity over durability: keeping everything and counting the partial commits is possible, and is
the fallback. The plan without `--accept-data-loss` does not foresee a rollback. The other exception is forced if the transaction wrote a global row, since only its lost record had that.
Otherwise the record would only have to be reconstructed, which is not built. A leader takes a global commit only from its own global log, so this needs a lost leader.
Surviving regions lose no commit in a region's recovery. In that of the global group they can lose cross-region and bulk ones.

**The three changes of tests after failures.**

| Change | Judgement |
| --- | --- |
| No power loss while global voters are absent | Less strict. The power loss is back; the operator then recovers the global group, which must lose nothing. Seed 44 does not always reach that state, so a test forces it. |
| No bound on partial commits after a restart | Less strict: it also disabled the check of the totals. The count cannot be exact, so now each missing row, of an unacknowledged transaction too, must lie in the reported loss, and each total has its own bound. |
| Either restarted replica may be the source | Justified, but the choice of the source was then untested. The test now requires the rows that the better replica had saved, and a unit test pins the choice. |

**The shop's findings.** `TestLostOrdersAndRestocksExplainTheStockAfterARecovery` recovers stock from read replicas and orders from a backup, with the loss after the load has stopped.
With `-checkout-rate 400`, seed 1 had 741 mismatches and one oversold product, and seed 5 had 754 and one. Inserting the lost orders and restocks again left no finding.

**Changes of the regions** gave no wrong answer with unique, foreign and serial keys, `region_from`, generated regions, rewrites into a closed region, old snapshots,
statistics, restores, or a reused name. A later test found [a reused group identifier](../bugs/global-recovery-reuses-group-identifier.md).

**Backups and backfills during a change of the regions** were later run twice by a model, on real processes with one node in each region. Two clients moved rows and amounts among 20,000 rows while a
region was added, filled and dropped. All 31 index builds, plain and unique, had the right count and sum. So had the 34 backups that were restored, which covered every state of the region, some
with a reader that paused across two steps. The delay of local commits during such a change was not measured, because the machine was overloaded.
