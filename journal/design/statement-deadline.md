# One deadline for a statement

## Problem

In four of nine audit runs, a statement of several subqueries ended 0.50 to 0.57 s after `unavailable_timeout`
([release-audit.md](../measurements/release-audit.md)). Each read had its own budget, and the gateway guessed whether a successful read had waited:
it counted one that took over 500 ms plus E and returned under 4 KiB. Anything shorter was free, round trips included. The documentation
had been narrowed to match. Five separate loops looked for leaders.

## Options

| Option | Outcome |
| --- | --- |
| A deadline at the statement's start plus the timeout, moved by reported lock waits and work | A healthy statement of 50 round trips at 100 ms fails. Not built. |
| Count only failed attempts and reported lag | Exact, but the audit's statement is still late by its round trips. |
| Count every successful attempt, up to a cap | Needs no report of lag, but several waits for commits in doubt add up without limit. Not built. |
| **Failed attempts, reported lag, and round trips up to half of the timeout** | Chosen. A short statement ends within the timeout of its start, and a long one always has half of it for a failover. |

A replica reports two times in its response: how long the request waited for locks, and how long for a closed timestamp or an outcome.
A lock wait that ends without a response has no report. Then the time since the node's last reply to any request counts, which the
transport knows; a fixed 2 s stood for that before.

A lock wait has no deadline, so writers queued behind a cross-region hold hung for the whole of a cut (240 s): the region could not learn
the hold's outcome. A lock wait now ends in `58R01` once both it and the stall of the gateway's global log have lasted the remaining timeout.
Cancelling waiters at the leader was the alternative, but the leader does not know their timeouts.

## Result

`go test ./test/integration -run UnavailableTimeout`, in virtual time, requires `58R01` within 0.3 s of the timeout, also after
12 dependent remote reads. Four constants and four retry loops are gone.

## Evidence of progress

Elapsed time cannot separate work from an outage, and [four false refusals](../bugs/progress-counted-as-unavailability.md) came from trying. The rule is now that
time counts unless there is evidence of progress. The gateway looks for it only once an attempt is late or refused, so an ordinary request pays nothing.

| Delay | Evidence | Counts |
| --- | --- | --- |
| A large scan at another node | That node answers a probe: a goroutine is running a scan at this snapshot | Not at all |
| Large replies ahead on the link | The age of the frame whose bytes are arriving | Not at all |
| A planned change of the global leader | A live node refuses while the gateway's global log is still closed ahead | Like a round trip, for up to 2 s |

Each piece of evidence expires by itself. A scan that waits for a log has no goroutine, a backlog grows only while bytes arrive, and after a failure the log lags within about 170 ms.

| Not built | Reason |
| --- | --- |
| A reachable node counts as working | A read that waits for a commit in doubt would have no bound, and a cut would be refused up to 1.7 s late. |
| The replica ends its own waits, so that silence is work | A timer for each waiting read, and nearly every fresh remote read waits. |
| A probe for lookups, to excuse retransmissions | A stalled lookup [must count](../bugs/late-refusal-after-slow-read.md), or a statement of five succeeds after its timeout. So heavy loss [still refuses long statements](../bugs/packet-loss-refuses-long-statement.md): no rule can both count and excuse the same delays. |
