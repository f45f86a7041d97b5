# The shop's driver withheld the load that it was to offer

**Found by** a tester (a model), who overloaded the shop by a tenth. Product pages took 1.9 s in the driver and 70 ms in the nodes.
At the peak on 60 machines, 2.3 million of 6.2 million failed operations had never been sent.

**Cause.** A pool grew by at most 300 connections at any rate. At 5,280 reads a second, that covers answers of 65 ms, so the excess waited in the driver.
An operation's timeout of 10 s also included that wait. An operation that got its connection late then timed out at once, which closed the connection, so the pool shrank under overload.

**Fix.** The pools of local operations grow until each operation can spend 500 ms in a node, the bound of a refusal. The timeout starts with the first connection.
Latency still counts from the scheduled start. Comparisons with 0.4.0 use this driver for both servers.

The queue stays FIFO: LIFO would hide a short stall from most operations, and lengthen the tail that the objective measures.

**Tests.** `TestWaitForAConnectionLeavesTheTimeoutWhole`, `TestPoolsGrowWithTheRateUpToTheLimitOfAProcess`.
