# A sale's holds starved the steps that end them

**Found by** a model, [on separate machines](../measurements/sale-at-full-size.md). With the gateways' windows in place, a sale by full checkouts still fell from 39,000 confirmed a second to 5,000, and 11,514 operations got `58R01`.

**Cause.** The replica's mutex is not fair, and every connection of a buyers' gateway contended for it.

1. One goroutine applies the global log, and it took that mutex once for each commit record. So the leader granted holds faster than it learned their outcomes, and the windows did not see that backlog.
   The leader then searched it five times a second for abandoned transactions, which held the mutex for over half of the time.
2. A reader yields to every waiting writer, and there always was one. Reads of the group timed out, and the reports from which placement divides a busy group waited too.

**Fix.** A replica gets up to 512 commit records in one step. A logged hold that finds the mutex busy joins a queue, which one goroutine serves, so all holds together are one contender. Local transactions do not use the queue.

| Single runs at 50,000 a second, with the five rows in one group | Confirmed a second | `58R01` | vCPUs that the leader lost |
| --- | --- | --- | --- |
| Before | 11,000 | 11,514 | 0.4 |
| The first change | 32,300 | 30,004 | 0.4 |
| That, and a mutex that admits its readers after each writer. **Not kept** | 9,200, from 40 of the 42 buying drivers | 6,737 | 1.7 |
| Both changes, from second 4 to 16, before placement divided the group | 35,300 | 0 | 1.5 in the whole run |

The fairer mutex left the global log's goroutine among a hundred writers, and that log fell 10 s behind. The stolen time may explain some of that.

**Tests.** `TestCommitRecordsOfAnEntryTakeOneStep` and `TestLoggedHoldsDoNotContendForABusyReplica`. No test reproduces the collapse itself.

**Cost.** Queued holds read their rows one after another, so cache misses add up while the queue is not empty. A gateway's probe does not wait in the queue, so from reading, a window reacts only when logging takes 250 ms instead of at a queue of 35.
Refusals were later with the queue: a p99 of 1.6 to 2.3 s, against 0.7 s with the first change alone. We did not separate that from the faults and the stolen time.

**Still open.** The search for abandoned transactions still visits every lock owner, and asks the global leader about commits that a lagging node has merely not applied.
