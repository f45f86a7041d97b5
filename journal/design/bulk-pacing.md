# Pacing bulk writes of global rows

**Problem.** [A fixed rate overran slow networks](../bugs/global-bulk-write-stops-reads.md). The bottleneck can be the leader's link, a relay's link or any node's processor.

**Decision.** Every node already acknowledges its applied closed timestamp five times a second. The leader remembers when it proposed each one, so it knows each node's lag without a new
message and without comparing clocks. `bulkPacer` turns the excess over a node's lowest lag into one rate, as TCP does with a window. Transactions take turns, so a small one does not wait for a restore.

**Steps**, measured in virtual time with a load of 16 MB on nine nodes:

| Variant | Fast network | A node killed | A node 350 ms late | 10 MB/s for each node |
| --- | --- | --- | --- | --- |
| No pacer | 1.3 s | 2.6 s | 3.4 s | `58R01` for the load and all readers |
| Any lag or silence halves the rate | 2.4 s | 7.1 s | 14.7 s | 14 to 104 s |
| Final | 2.4 s | 3.0 s | 8.6 s | 13.4 to 13.7 s, and no read waited |

**Wrong guesses.**
- *Pacing the leader is enough.* Its short queues still marked its network as slow, so it handed over, and the transaction started again. It now declares its queue, as a catch-up does, unless a lag lasts 2 s.
  A gateway also sent 7.7 MB at once to each new leader. It now keeps about a second of requests in flight.
- *Silence is congestion.* One dead node then ended the fast rise of the rate. Silence now only suspends it, for at most 1 s.
- *A node that is given up says something about the rate.* The rate now returns to its earlier value.

**Rejected** without a build.
- Ignoring the slowest node. Its clients' reads would fail during every load that it could have followed at a lower rate.
- Keeping the learned rate. The network can change while no write measures it, so the rate returns to 2 MB/s within about 5 s.

**Cost.** The slow start adds up to 2 s to a large write on a fast network. On 15 processes and 8 cores, in two alternating runs with 300,000 global rows of 260 bytes:

| Statement | Before | After |
| --- | --- | --- |
| `INSERT` | 8.9 and 7.6 s | 9.3 and 9.2 s |
| `UPDATE` of one column | 3.4 and 3.0 s | 3.2 and 4.3 s |
| `CREATE INDEX` | 9.2 and 9.1 s | 9.1 and 9.1 s |
