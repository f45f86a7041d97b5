# Notifications between nodes

A node appends the notifications of its commits to an outbox in memory. Nodes that have listeners fetch every other outbox by long polls.

A replicated queue would survive crashes, but costs each notifying transaction a write and needs a reader per region. PostgreSQL
also loses notifications in a crash, and its clients learn of that by losing their connection. So each possible loss here
disconnects the affected listeners. The cost is that a crash of any node disconnects all of them, and that nodes have no common order.

The outbox was first handed over when the node closed. The transport is closed by then, so an orderly restart looked like a crash.
The hand-over is now part of the drain. Latency and throughput have not been measured.
