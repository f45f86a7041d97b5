# Placing witnesses and standbys

The [export frontier](export-frontier.md) needs witnesses and a standby for every exported group. One group without them stops all cross-region commits
of its region, and removing one too early makes the group unrecoverable.

## Who decides

| Option | Outcome |
| --- | --- |
| The coordinator of the witness's region, as for read replicas | Rejected. A region that is down as a whole has no coordinator, so its standbys would never be replaced. |
| The coordinator of the home region | Rejected. It would poll up to four remote nodes for each leader of its region. |
| The group's leader | Chosen. Those nodes are its peers already, it knows their round trips, and a group without a leader keeps its last copies without a further rule. |

The first two were only argued. The leader recomputes the intended nodes once a second and converges to them, so a dead node, a decommission, a full disk, a moved
read replica and an added or dropped region are all one rule.

The standby's role adds no weight to a read replica. So with the least weight as the tie-break, four of five regions chose the same node, which ended with 7 of the 20 standbys. Each home now
prefers the region that follows it.

## When a new group counts

The first plan was to create a group and assign its span in separate commits. But the coordinator would then have to remember each planned move across rounds, and keep the empty
group from being retired. Instead the directory or the move names the group at once, in the state `AwaitingExport`, and writers wait until the commit that ends this state is settled.
A third state, `Unexported`, covers excluded groups, upgraded ones and those created while no loss is enforced, which all have rows but must not limit the frontier.

A wrong guess was that nobody needs the timestamp of that commit, since a read of the group's record shows that it is settled. A recovery needs it: the frontier rises past the new group's last
report until that commit, so a loss at that moment would be refused although it is tolerated. The timestamp of the stored row cannot stand in for it, because a flush gives rows its own, later timestamp.
The global group now records the exact one.

## A stuck standby

After a gap in all witnesses, the frontier waits for a standby with a newer checkpoint, which X3 forbids the existing standby to store. The first trigger for a new standby was that the old one
had refused a snapshot. That misses a standby that has paused at its memory bound, which asks for no snapshot. The trigger now is what the leader observes: witnesses receive the log, but do not report.

A witness above its quota could simply replace the standby with the oldest checkpoint. But a new standby has the oldest one, and during a stall every successor would pause too, so each node would
in turn become a standby. The rule therefore needs a current frontier and no replacement in progress.

## Losing a region during a replacement

`TestRegionIsRecoverableWhileItsCopiesAreReplaced` kills witnesses and standbys, fills their disks, trims logs and moves ranges. It then destroys the home region, and on every second seed
another one. All 200 seeds recovered whole. When old nodes were removed as soon as their successors were listed, 20 of 60 seeds failed.

## Dropping a region

A replaced witness deletes its log once the standbys' durable checkpoints have passed it. Waiting for that made a drop too slow for `TestSixthRegionIsAddedAndDroppedUnderTheMix`. In virtual time:

| The drop waits until | Duration |
| --- | --- |
| The logs are deleted, and standbys sync every 5 s meanwhile | 26 to 27 s (2 runs) |
| The logs are deleted, and standbys sync each checkpoint for 12 s after a change | 23 to 25 s (6 runs) |
| Other witnesses contain those logs | 17 to 18 s (6 runs) |

A drop uses the last rule, and a decommission the second.

The same test also had one local checkout of 176 ms in 5 of 48 runs. A node that had just been removed as a global voter got no more appends, and subscribed to the log only once
its leader had timed out. It now subscribes as soon as it is no longer listed, and 40 of 40 runs passed.

## A leak that a test found

`TestNoByteOfAnExcludedTableLeavesItsRegion` records all bytes that other regions receive. After a change from `export = all` to `replicated` had returned, the leader still shipped
new rows to the former witnesses, whose subscriptions had not expired. Senders now check the setting themselves.

## An upgrade on real processes

One run with 15 nodes in the default topology and the shop with 40,000 products, on a 32-core machine with a load average above 50:

| Step | Duration |
| --- | --- |
| From starting the new binary on the data of 0.3.0 until all five regions enforced one loss | 6 to 8 s |
| `region set --export all --tolerated-losses 2` at 100 checkouts a second, for each region in turn | 4.3 to 7.9 s, with no failed operation |
| The export lag afterwards, as seen from us-east | 190 to 248 ms |
