# Using the time daemon's error bound

## Problem

[Comparing clocks with peers](clock-monitor.md) finds a region's drift only at E plus half a round trip, and reads are stale from E on.
A time daemon has a nearer reference. If every clock is within E/2 of true time, any two are within E.

## Options

No daemon ran on the test machine. The behaviour below was read in the sources of Linux (`second_overflow`), chrony (`set_sync_status`) and systemd-timesyncd (`manager_adjust_clock`), and the tests replay it.

| Option | Result |
| --- | --- |
| Refuse while `adjtimex` gives a `maxerror` above E/2 | The first plan, and wrong. The kernel adds 0.5 ms each second, so the default of 25 ms is passed 50 s after each update. Daemons poll up to 2,048 s apart, so healthy clusters would be down most of the time |
| Refuse on `STA_UNSYNC` | chrony leaves it set unless `rtcsync` is configured |
| Use `esterror` | An estimate, not a bound |
| Ask the daemon | One protocol for each daemon, and none is reachable from a container |
| Refuse while the value at the daemon's last update exceeds E/2 (chosen first, [now a warning](#checked-by-a-second-model)) | A reading that is not the previous one plus the kernel's growth is an update. The refusal lasts until a better update, also if the daemon then loses its source |

## A clock without a bound

Such a node serves, and reports `clock_unsynchronized`. Refusing would turn an outage of the time servers into one of all regions, although the clocks still agree and the peers still compare them.
A starting node cannot tell a large bound from an old one, so it serves until the next update. Nodes on one machine share a clock, whose error against true time breaks no promise, so they ignore the bound.
That covers `--single-node`, the simulator and clusters on loopback, without a flag.

## Why the rest has no fix

A default read is answered in its region, without a message that starts after the read. Take a history H with the fault, in which a write is acknowledged in another region just before a read begins.
For both remaining faults there is a history H′ without a fault, in which the reading node has the same inputs until it answers, and in which the write is acknowledged after the read began.

| Fault in H | H′ |
| --- | --- |
| A region's clocks are E + d behind, with d below the one-way delay, and no daemon reports it | They are E behind, and messages take d less to the region and d more from it. All send and receive times are equal on the clocks that read them. Everything in the region happens d earlier, so the read precedes an acknowledgement that it followed by less than d |
| A suspension stops every clock of a machine, and the node reads before its next message | There is no suspension, and the client sends its query before the write |

The node must give the same answer in both. The old value is right in H′ and stale in H. To be right in H, it would have to refuse or wait in H′ too: for a round trip in each read, since a suspension has no bound, or for a further
one-way delay against drift. The second is what a larger `--max-clock-offset` does, and an operator can choose it. The first gives up local reads, which are the purpose of the system.
So both faults stay among the assumptions, with expected-failure tests in `test/knownissues/clock_test.go`.

## Checked by a second model

It read the same sources, chrony's `reference.c`, and ntpd's `clock_update` and `local_clock`. Again no daemon ran. Refusing on the bound was wrong in both directions.

| Daemon | `maxerror` | Where its measured offset is |
| --- | --- | --- |
| chrony | Half the root delay, the root dispersion and the uncorrected offset | `esterror`, unless the standard deviation is larger |
| ntpd | Half the root delay and the root dispersion, which grows by 15 ppm of a sample's age | `offset` |
| systemd-timesyncd | Zero | `offset`, up to the 0.4 s that it slews |

- **It could stop a healthy cluster under the defaults.** A root delay above 50 ms was enough. Under ntpd, so was less: a sample that is 1,024 s old adds 15 ms. Nodes share their sources, so all would stop together,
  while nodes without any daemon served.
- **It missed reported errors:** every offset that systemd-timesyncd slews, and any report from before the node's start.

A node now refuses while the larger of `esterror` and `offset` exceeds E/2. The kernel adds to neither, so both also count at a start. A bound above E/2 gives `clock_unsynchronized`, as no bound does.
The price is that a clock which is wrong through an asymmetric path to its source, which only the bound covers, gets a warning and no refusal. A source that jumps by over E/2 still stops all its nodes until they have followed it.

**The argument holds for the suspension.** For the drift, H′ is a valid history, so no node can prove the fault. But it does not follow that nothing helps: refusing in H′ is safe, and costs only availability on a link that is as asymmetric as in H′.
The test's offset of 85 ms needs one-way delays of 5 and 75 ms there. A node could refuse on the midpoint estimate of its offset, as it does after a step, or the operator could configure a least one-way delay.
Either narrows the undetected range from half a round trip to the link's asymmetry, and neither closes it. Neither is built: with the first, lasting congestion in one direction would stop a region whose clocks are right.

## Checked by a third model

Both pairs of histories are valid, but only under the premise that a read sends no message at all. For the drift of a region nothing less than a WAN round trip would help, so that argument holds.

**The suspension of one machine has [a fix](suspension-check.md).** Its peers in the region have correct clocks. A fresh read could wait for a reply from one of them to a request that was sent after the read began.
The read would stay in its region, so this does not give up local reads. It costs each fresh read a round trip between zones, and cannot help a node that is alone in its region.

The stale period also lasts beyond the node's first read. In the expected-failure test, a read 150 ms after the links returned was stale, and one after 300 ms was refused.
With a link to only one peer of its region, a read after 500 ms was still stale. Whether a message had arrived by then was not examined.
