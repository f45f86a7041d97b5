# What a restart and a cut cost the other nodes

All runs had nine processes in three regions, with data in memory, on a machine that other work shared. Each figure is one run.

## A rolling restart

`workload scenario rolling-restart --rate 600 --duration 24s --products 20000` restarts the three nodes of the primary region. No operation failed.

| In the primary region | Before | With leases handed back |
| --- | --- | --- |
| Additions to a cart over 25 ms, of about 8,500 | 36, 32 of them in the second of the first stop | None above 55 ms |
| Local checkouts over 25 ms, of about 2,500 | 18 | 2 |
| Price changes over 650 ms, of about 260 | 14 | 12 |

A stopping node still held its follower leases (S26), so its groups' writes waited for those to expire. It now stops requesting them, and waits that out itself.

**Price changes and cross-region checkouts still miss their p99,** with up to 0.85 and 0.92 s. Each transfer of the global leadership stops global commits for three round
trips to a quorum: the last entries, the vote, and the successor's empty entry. The last could go, since a successor that has applied its whole log is current.
That was not built: by calculation a price change would still take 750 ms.

A restarted node's first `nextval` waited for a global commit, and so did the next few, while its blocks grew from 32 values. It now asks nearby nodes for the sequences that they
use, and reserves blocks of their size. Two options were rejected:

- Keeping the unused values on disk. A copy of the disk would repeat them.
- Reserving for every node when a sequence is created or set. One client would then see a gap after 32 values, and 300 nodes would queue for one row after each `setval`.

## A follower's failure

`kill-follower` and `pause-follower` at the same rate: the slowest local operation of that region took 110 and 82 ms. A report of 1.0 to 1.3 s was not reproduced. Its script had
killed a random node, which may have led. A row that the paused node's own client had locked waited up to 0.82 s.

## A regional leader's failure

Its region's local operations took up to 682 ms after a kill, and 650 ms after a pause. Two other kinds of operations miss the objective:

- Cross-region checkouts that involve the region took up to 1.6 s. They wait for its frontier (X2), whichever group they use. To exempt them, a recovery would need a timestamp for each
  group instead of one for the region. In the shop on three nodes that would gain nothing, since one node leads both groups of a checkout.
- Price changes wait up to 2.4 s for the dead node's read lease (S13).

## A cut

`cut-raises-cpu-elsewhere.py` has 1,500 statements that wait for a cut-off region. Each tried again every 50 ms. The router now polls each unreachable group, and each stalled frontier, once for
all its waiters. They try again when that ends, or after a second.

| Cores of the healthy regions | Before the cut | During it | Increase |
| --- | --- | --- | --- |
| With polling | 0.83, 1.11, 1.02 | 1.49, 1.63, 1.61 | 47 to 80% |
| Without | 1.21, 0.99, 0.99 | 1.59, 1.31, 1.07 | 8 to 32% |
| Without a cut | 1.70 | 1.53 | -10% |

The noise is as large as the rest. In a difference of profiles the waiting reads took 8% more, and flushes 7%. We attribute the flushes to the waiters' pins, each of which costs every replica a step.
Dropping the pin of a statement that has only read the schema was not tried.

The first version waited on the session's signal, which the failed attempt had already notified. It spun, which hung its test in virtual time.
