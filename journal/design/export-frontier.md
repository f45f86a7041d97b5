# The export frontier, and commits that survive their region

## Problem

A region was destroyed under load while one of its copies lagged by 12 s. The recovery reported success, and left 193 of 600 balances in disagreement with
their ledger. The global log had committed transactions whose regional parts, or whose reads, had never left the region. No recovery can reconstruct those.
So the global log now waits for them (X1, X2 and X5 in docs/safety-rules.md).

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where are F and `Required` logged? | In one command at the end of each entry. An entry is atomic, so the order within it does not matter. | In each commit record: a new stored format for the most frequent command, and about 20 bytes more per commit on every node. |
| When does the leader compute F? | Once per entry. | At each report. A resumed commit waits for the next entry anyway, and takes the same timestamp in it. |
| How is the freeze stored? | It is derived: a region is frozen while it has a lost group without a `RecoveryPoint` record. | A flag that a command sets and another clears. It could disagree with the fence, and a second recovery of the region would need a counter. |
| What does a new group count as? | As exported through the timestamp of its assignment, which each replica notes as it applies that commit. | Relying on the cap of F alone. That was our first guess. F passes the group's last report before the assignment, so a loss just afterwards gave T < `Required`: a refusal within k. |
| Which watermark waits? | The oldest of each group. Newer ones are dropped, and sent again later. | The newest. With a lag above the reports' interval of 1 s, none would ever be logged. |
| What does a publication depend on? | A period: from the start of its work to the uncertainty limit at its end. | One timestamp. Work that began before a recovery and ended after it would pass, although a part of it was discarded. Making every schema change wait for all regions would stop DDL during any cut. |
| How does a gateway learn F? | It subscribes to the nodes that send reports to the global leader, and computes F. | The logged F. It adds the trip to the global leader, its quorum and the way back: 200 to 300 ms in the default topology, by calculation. |
| What does a region-durable query wait for? | The newest change that it has read, or else the time at which versions are flushed and lose their timestamps. | Its snapshot, which costs every query a round trip. |

The documented retry after `40003` takes `23505` as proof that the first attempt committed. That makes the error an acknowledgement, so a region-durable
transaction waits before it reports one.

## A group without a leader

With round trips of 100 ms in virtual time, a cross-region commit takes 400 ms, and 1,000 ms if another group of its region loses its leader as it begins. The objective is 750 ms.
The 600 ms are that group's failover: its voters withhold their votes for the lease of 500 ms (S3), and the successor waits for E. A recovery cuts all groups of a region at one timestamp,
so the frontier cannot pass a group that closes none (X1). Meeting the objective needs a lease of about 250 ms, which a pause of that length would end, or dependencies on single groups, and with them
a recovery without one timestamp. Neither was built. This is a calculation for these two rules, and no proof that the objective cannot be met.

## Measurements

All figures are milliseconds for the shop on the default topology of 15 nodes, in the order us-east, us-west, eu-west, sa-east, ap-northeast.

**The wait for the frontier.** Real processes at 600 checkouts a second, on a machine that other work overloaded. The least disturbed run of each release:

| Cross-region checkout | Median | p99 |
| --- | --- | --- |
| 0.3.0 | 395, 457, 496, 545, 531 | 478, 551, 592, 1036, 614 |
| With the wait | 467, 453, 505, 539, 525 | 538, 518, 560, 614, 607 |
| 20 nodes, 400 a second, `export = all`; the nearest witness of us-east, also its standby, is paused during the run | 512, 475, 539, 548, 580 | 623, 569, 725, 638, 666 |

As calculated, only the global leader's region pays, and it pays one round trip. A region has 150 to 700 such checkouts in a run, so two retries after a price
change decide its p99. In three alternating runs, one region exceeded 750 in all three of 0.3.0, and in two with either setting of `export`.

**Two witnesses in the nearest region.** The objective of a region-durable local checkout is a p99 of 130, 130, 140, 170, 160. With one witness in each region the medians were
the nearest round trip + 21, but most p99 missed. We first blamed the machine's load. Then we noticed that each p99 was the round trip to the *second* nearest region + 20 or more.
At 0.1% loss and 200 shipments a second, a connection waits for a retransmission for several percent of the time. Virtual time, which has no CPU contention, confirmed it
(200 checkouts a second for 60 s, the worst of three seeds):

| Witnesses | Median | p99 |
| --- | --- | --- |
| One in each other region | 96, 96, 106, 137, 127 | 109, 130, **158**, **198**, **179** |
| Two in the nearest region, none in the farthest | 95, 95, 105, 136, 126 | 102, 102, 112, 142, 132 |

A second connection to each witness, or a fifth witness, would have sent more bytes. The price of the chosen placement is that three regions witness the log instead of four.
And the leader sends one more stream if the nearest region has only one read replica, or if a standby that serves no reads lies in a region without a witness.
Three alternating runs on real processes, at a load average of 57 to 146 on 32 cores, showed no gain: both
placements missed the objective in every region.

## Mistakes in the first version

- Only groups that limit the frontier counted as dependencies. A commit in a group that was still getting its witnesses left `Required` alone. When the region was lost just
  after that group began to count, the recovery cut the prepare off and reported whole transactions. Now every group that is not excluded counts, and that recovery is refused.
- A transaction kept its locks while it waited for a stalled frontier, and so blocked the rows of healthy regions for 5 s. It now releases them, as it does for a cut-off region.
- The frontier of a dropped region stopped, so a repeated drop waited forever.

## Costs that remain

- One group without a leader stops every global commit that involves its region. A timeout that ignored the group would bring the partial transactions back.
- While a frontier stalls, no watermark of its region is logged. So all its groups keep the outcomes of their multi-group commits in memory, as they already did
  for commits with a leaderless participant.
