# The pages of a slow scan counted as unavailability

**Symptom.** Found by a model testing timeouts. With `unavailable_timeout = '500ms'` and no fault, concurrent scans of another region's rows got `58R01`.

**Cause.** A page that a busy read replica has not returned in time is abandoned for another replica, and at last for the home. Those attempts counted against the timeout.

**Partial fix.** Once nearby replicas have served a statement, they have its snapshot. While the home is reachable, their late scan pages now count only if the home fails too.
In two alternating runs on an overloaded machine, 7 of 89 and 1 of 92 scans failed, against 103 of 141 and 44 of 126.

**Cost.** If such a page then also gets no answer from the home, a timeout that is shorter than the detection of a failure can be exceeded by the time of those attempts, under a second.

**What remains.** A first page, or one at the home, that alone takes longer than the rest of the timeout. Telling that from a stalled replica needs a report of progress.
A trace at a load average of 127 on 32 cores showed both. The three abandoned attempts of a first page used up to 240 ms, which a page from the home does not refund. A later page took over 345 ms at the home.
Smaller pages after a late one were considered from reading, and not built: on a node whose every page is late, they would slow the scan as much as they shrink.

**Test.** `TestLateScanPagesCountOnlyIfTheFallbackFails`. The remainder [was fixed later](progress-counted-as-unavailability.md).
