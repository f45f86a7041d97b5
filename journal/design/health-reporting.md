# Health reporting, full disks and the memory limit

## Health

**Problem.** Readiness was one read of the schema version, and the status page counted the nodes that answered. Both stayed green
while a node withheld its vote, a region had lost its data or a link was cut, and the page did so while a node refused SQL for its
clock. Each layer knew of its fault, but nothing collected them.

**Decision.** `internal/health` turns that state into one list of problems, which every presentation uses. A node diagnoses itself
without asking another, so readiness and metrics work in a partition. Only the page, `regionsql.problems` and a drain poll all nodes.

| Choice | Reason |
| --- | --- |
| A link never fails readiness by itself | All nodes of a region see the same failed link, and relays keep them working. |
| A group's fault counts after 2 s | All nodes of a region see the same election, which takes about 0.5 s. |
| A fault that a node starts with counts at once | Otherwise a rolling restart would proceed during those 2 s. |
| A drained node counts as stopped in the check of the next drain | It still votes, but an operator drains in order to stop. Two drains issued at the same moment can both pass. |
| `/metrics` reads the roles from the local replica, outside a transaction | Even a bounded-stale transaction needs a trusted clock. |

**Wrong guess.** The first version took a replica that receives its log to be connected to its leader. A test cut one voter from
the other two, and it stayed ready: the log reached it through another region, a path that requests never take. A node must now also
reach a majority of the voters of each group of its region.

**A false alarm.** An outage was to end when the replica's closed timestamp advanced. Replication has none for the global group, so
a cluster of real processes reported its first election as an outage for ever. The applied index now counts too.

The page skipped a table while text in it was selected. It now replaces only the cells that changed, so a selected address survives.

## A full disk

A replica cannot refuse a committed entry, so gateways refuse. A node at its reserve tells all nodes every 100 ms. A healthy cluster
sends nothing, and a write costs one atomic load. The other options were considered and not built:

| Option | Against |
| --- | --- |
| Check only the gateway's disk | A follower fills up from the writes of other gateways. |
| Refuse for any replica | One read replica's disk would stop the orders of every region. |
| Refuse only when a majority of voters is full | The first disk to fill would still stop its node. |

The price of refusing for any voter: one full machine stops inserts into its groups until it is stopped or its replicas move.
Before, it exited and the others went on until they filled too. The reserve got a floor of 256 MiB, because the log alone retains
over 64 MiB. The 320 MB of a dropped table took five to six minutes to leave an idle node's disk. One minute is the delay of the
collector; the cause of the rest was not found.

Read replicas could still fill a disk. Pausing them frees nothing, not even after `DROP TABLE`, and pins their timestamps on all nodes. So a node
destroys them shortly before its reserve, and tries again five minutes after it has space. The global group's replica cannot be dropped, so any full
node now refuses growth of global tables.

## Memory

The heap was checked after a large value had been built, never for prepared statements, and the Pebble instance of each bulk
transaction is outside the Go heap. Strings of a known size and those instances are now reserved first, and the instances shrink from
64 to 4 MiB as more are open. Preparing a named statement checks the heap; executing one does not.

Peak resident memory (`VmHWM`) of `regionsql start --single-node` with `GOMEMLIMIT=1GiB` and `GOMAXPROCS=4`, driven by psql. These are
single runs on a busy 32-vCPU machine. Each row exercises one of the three changes.

| Load | Before | After |
| --- | --- | --- |
| 100 sessions each build a 60 MB string | 4.8 GB; 3 succeed | 0.79 GB; 4 succeed |
| 100 open transactions of 40 MB | 2.7 GB; 49 succeed | 0.92 GB; 53 succeed |
| 20 sessions prepare 600 wide queries each | 1.08 GB; nothing refused | 1.03 GB; 19 sessions get `53200` |

The last load only just exceeds the limit, so it shows the refusal and no saving. With `GOMEMLIMIT=128MiB` and `--cache-size 64MiB`,
the defaults for 256 MiB, a node stored a 2 MB value and 200,000 rows in 197 MB. That already worked once the garbage collector's
ballast was gone; what remained was the default cache of 1 GiB, now at most a quarter of the memory.
