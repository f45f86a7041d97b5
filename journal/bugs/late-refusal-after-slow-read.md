# A refusal came late after a slow read or a clock step

**Symptom.** Found by a model running the audit: in 3 of 8 runs on 8 cores, one `58R01` came 0.53 to 0.63 s after `unavailable_timeout`.
Where the journal names the late statements, they had several subqueries. Seeds 1 to 8 did not repeat this on 32 loaded cores, so the link to the
causes below is inferred. A model that looked for uncounted waits reproduced both in virtual time.

| Cause | Effect | Fix |
| --- | --- | --- |
| An answered request counted the transport's estimate of its round trip. Retransmissions and queues passed for the replica's work. | A subquery that was answered 0.5 s late delayed the next one's refusal by that much. | A **lookup**, which reads up to 16 keys or spans at another node and returns up to 4 KiB, has no work to speak of. All its time counts as a round trip, abandoned hedges included, except for the waits that the replica reports. |
| The wait for the confirmation of a clock step was not counted, and had its own limit of 1.5 s. | After a step, a refusal was 0.5 s late. With a wrong clock and a timeout of 500 ms it came after 1.5 s. | The wait before a snapshot counts, and ends at the timeout. |

On real processes, with a first read delayed by 0.6 s and a timeout of 2 s, five refusals came after 2.50 to 2.53 s before the fix, and after 1.91 to 1.93 s with it.

Counting the elapsed time of every request would be simpler, but a long scan would then use up half of its timeout by working.

**Elsewhere.** These still do not count: the delay of a larger read or of a write, which the gateway cannot tell from work; round trips beyond
half of the timeout; and a clock step during a commit wait, which must not end early.

**Several slow reads.** With those fixes, audit seeds 1 to 4 and 6 passed, at a load average near 100. In seed 5 a bounded-stale query of five subqueries succeeded after 3.1 s with a timeout of 2 s,
while three killed nodes restarted. A model reproduced that on real processes by delaying the home's node by 520 ms: 3.0 s in 3 of 3 rounds. The delays of lookups shared the limit of the round trips,
half of the timeout. Now a lookup without locks that is late by a tenth of the timeout, and at least 200 ms, counts as a wait, and the query is refused after 2.0 s.
That applies only [while most lookups have stalled](packet-loss-refuses-long-statement.md).
That this was the cause in the audit is inferred. Shorter delays keep the limit, or jitter would add up to a refusal of any long statement. So do abandoned hedges, which may be slow pages of a scan,
and a delay that lasts until the transport takes it for the round trip.

**Cost.** A timeout below about 0.6 s now refuses a statement that meets a harmless clock step. A statement whose stalled lookups add up to the timeout is refused, where it used to succeed late. One more clock reading for each lookup; not measured.

**Tests.** `TestUnavailableTimeoutCountsTheDelayOfAnAnsweredRead`, `TestUnavailableTimeoutCountsTheWaitAfterAClockStep`, `TestUnavailableTimeoutBoundsTheSumOfStalledLookups`.
