# Learned locks that harm no other transaction

## Problem

A statement learns to lock for all its transactions, but applications use one statement in many kinds. In [the audit](../measurements/release-audit.md) 8% of the blocks that only read failed, and
0.5% of the checkouts of plain decrements got `53400`. On [separate machines](../measurements/separate-machines.md#the-collapse) a learned lock had kept a region collapsed until a restart.

## The first fix of the collapse was incomplete

It stopped a hold on other columns from counting as a need for an exclusive lock. With it, one of five regions still collapsed at 2,000 checkouts a second with all shapes, on five machines
(one run). Its median was 2.4 s, and in a later run of only plain checkouts 211 of 887 cross-region ones failed. A model's review found four ways in which a lock sustained itself. We did not
establish which of them that run took.

| Feedback | Fix |
| --- | --- |
| An exclusive update of other columns also counted as a need. So `FOR UPDATE` checkouts raised the cart query's shared lock to an exclusive one | Only a change of a column that was read counts |
| One score served all kinds of lock, and the kind never fell | A score for each kind |
| A failure under the lock, such as its loss in a stall, added to the score | A failure counts only for a higher lock than was taken |
| Any wait counted as evidence, also one for a row that all read and none changes | A wait counts for the lock only if the rows changed, and otherwise against it |

A cluster with these fixes ran beside that one and did not collapse.

## Failures that the locks caused

| Transaction | Failure | Now |
| --- | --- | --- |
| Only reads | A lock returns the latest row, which moves the snapshot past an earlier read; a deadlock; a lost precedence; a lock timeout | It releases its locks and reads at its snapshot |
| The same | It has preceded holds, and its next learned lock is in another region | It does not take that lock |
| Plain decrement | Its statement had learned to lock exclusively, which the budget refuses | It adds an update lock to its hold, which excludes only other would-be upgraders |
| The same | The leader cannot grant a hold, or the table is being rewritten | It is exempt from the budget. This was also the rare failure of the random schema test |
| Sent at once with its `COMMIT` | It counted as interactive | After a refusal the session looks ahead for the `COMMIT`, and replays the block |

The update lock costs a transaction that does upgrade one more round trip. Looking ahead before every block would spare the refused round trip, but would tax all
blocks. In the extended protocol the look-ahead sees 4 KiB. Keying the profile by the preceding statements was not built: in the audit both kinds of block begin alike.

## Our guess explained only half of the readers' failures

With all that, 3.7% of the reading blocks still failed. A read of another region's replica needs the snapshot at the uncertainty limit, and a hot first row has changed by then.
Such a block now asks the remote leader instead, and fails only if that row has also changed within the clock bound. It cannot tell which of the two changes was acknowledged before it began.
Starting every block at the limit would prevent that, but would add E to local transactions, so only the retry does.

In `go run ./test/audit -faults loss -rounds 5` (one run), 54 of 7,513 reading blocks then failed, or 0.7%, all with `40001`. No checkout of plain decrements failed, and no block that
raced for a key got anything but `23505`. The 8% came from a run with all faults, so the two are only roughly comparable.
