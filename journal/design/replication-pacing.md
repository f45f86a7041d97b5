# Pacing and paths of replication

**Problem.** The cost of a commit is system calls and wake-ups: three syncs and four messages, whatever the entry holds.
Unless stated, real-time figures come from a machine with a load average of 38 to 78 on 32 vCPUs, so p99 values (3 to 22 ms in every
variant) say nothing.

**Proposal interval.** The minimum time between two rounds of proposals on a node. `BenchmarkCommit`, three alternating runs;
CPU µs per command on all three nodes, then p50 in ms:

| Interval | 3,000 commands/s | 24,000 commands/s |
| --- | --- | --- |
| None | 358–466; 0.6–1.1 | 90–123; 0.8–1.4 |
| 0.5 ms | 360–384; 1.0–1.1 | 68–85; 1.1–1.3 |
| 1 ms (first choice) | 315–400; 1.1–1.3 | 55–61; 1.5 |
| 2 ms | 252–284; 2.3–2.5 | 40–41; 2.6–2.7 |

At 300 commands a second the interval makes no difference, because a round starts at once after a quiet period. 2 ms is cheaper,
but a read that meets a prepared write waits for its commit, within a p99 budget of 5 ms.

**The interval under the mix.** That worry was wrong. With 15 nodes on one otherwise idle machine at 3,500 checkouts a second, 2 ms
*lowered* the worst region's product page p99 in each of three rounds (9.1 to 7.2, 6.3 to 5.4 and 10.3 to 8.0 ms), since every
thread that does not wake leaves a processor to the others. In one region it saved 4 to 6% of the CPU. The cost falls on clients
that write in a closed loop. Single-row inserts a second through `pgbench` on three nodes, two 3 s runs each:

| Pacing | 1 client | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| 1 ms (four runs) | 700–773 | 2,211–2,635 | 6,022–6,548 | 21,480–25,595 |
| 2 ms if a command arrived over 1 ms after the last round | 710–716 | 1,371–1,383 | 5,433–5,462 | 15,144–15,372 |
| 2 ms while commands arrive during a commit, else 1 ms or none (chosen) | 713–745 | 1,988–2,051 | 5,963–6,216 | 14,622–16,806 |

The first rule failed because a closed loop's own cycle is longer than 1 ms here. Under the second, 64 clients still look like
independent arrivals and lose 30%. We accepted that for the mix's tail.

**No event loop.** The goroutine that receives an acknowledgement steps Raft and applies the entry itself. A single loop that also
synced and applied would batch more simply, but one slow sync or large entry would then stop the heartbeats of every group.
With 15 nodes pinned to 2 saturated cores, followed by two 25 MB transactions, no group held a second election.

**Commit index.** Raft's empty appends that only carry the commit index are dropped; regional followers learn it from the next
append or heartbeat. Doing the same in the global group was a mistake: its voters feed their regions, and ran up to one entry
(20 ms) behind the other path. In virtual time, a node with a fast clock then had to wait for the log when the other relay was cut
off. Global followers now get a one-way notice.

**Two paths to the global quorum.** In virtual time, with 1% loss and one usable follower 100 ms away, commits that waited for a
retransmission, of 1,000: 154, 157 and 166 on one connection; 4, 9 and 12 on two.

**Idle cost.** Percent of a core per idle node, 15 nodes with the shop's 11 groups, link shaper included, one run each. Other
changes landed between the two builds.

| Idle global entries | Global leader | Other global voters | Other nodes |
| --- | --- | --- | --- |
| Every 20 ms | 14.6 | 9.4–10.9 | 3.8–5.4 |
| Every 100 ms (chosen) | 7.0 | 5.0–5.4 | 3.1–4.5 |

An idle entry's timestamp has to cover the longer gap, so the first global write after 3 quiet seconds can take 80 ms longer.
Regional groups slow down in the same way unless a read replica reports readers.

**Appends to a bare quorum.** We built it: a leader sent each append at once to the follower that last completed a quorum, and to
the other one merged append per 10 ms. We expected a third fewer syncs and half the messages to save a tenth of the CPU. In one
region it saved 3 to 5% (4.73, 4.97 and 5.14 ms against 4.60, 4.74 and 4.88), and on 15 nodes 1 to 3%, with a read p99 that was
better in two rounds and worse in the quietest one. A commit then waits for two particular disks rather than the faster two of three, and the
longer interval already takes most of the gain. Dropped.
