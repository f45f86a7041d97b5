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
| Refuse while the value at the daemon's last update exceeds E/2 (chosen) | A reading that is not the previous one plus the kernel's growth is an update. The refusal lasts until a better update, also if the daemon then loses its source |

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
