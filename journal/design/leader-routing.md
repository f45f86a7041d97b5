# Routing clients to the leaders

## Problem

A session on a follower calls a leader in almost every statement, and that hop is about a third of the CPU time of a checkout.
Applications cannot be asked to use a special driver.

## Options

| Option | Verdict |
| --- | --- |
| Followers always report `in_hot_standby = on` | Breaks every client that names one host with `target_session_attrs=primary` or `read-write` |
| Followers report `transaction_read_only = on` | Untrue, and frameworks act on it |
| Followers refuse a routed login with `57P03` | A role setting would lock out a client with one host |
| **Followers are standbys only to sessions that start with `leader_routing = on`** | Chosen |

A node counts as a leader if it leads any regional group. Choosing the one with the most groups would undo the balancing of leaders,
which exists because one node has too few cores. While no leader is known, every node accepts, so that global tables and stale reads stay available.

A former leader closes routed sessions between transactions, as a draining node does. A client that sends a statement at that moment
loses its connection, which is why this is opt-in. Sessions that accepted a standby are never closed, or they would reconnect forever.

The first failover test cut the leader off and healed the network, and then found its clients on the same node: a group returns to its
preferred leader. So one failure moves the connections twice.

In [three noisy runs](gateway-allocation.md#throughput) it saved 11 to 28% of the CPU time per checkout.
