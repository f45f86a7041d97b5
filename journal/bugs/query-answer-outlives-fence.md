# A survivor committed on an answer from before a fence

**Found by** a model, from reading the [fix for late gateways](gateway-commits-after-recovery-abort.md).

**How it showed.** In virtual time, a group's query had the answer of one participant, and waited for a third that was restarting. The first was fenced meanwhile. The
query then committed the attempt, although that group's recovery may have aborted it. No pause was needed: a query may take 5 s, and a recovery decides 2.4 s after the fence.

**Cause.** The query skipped fenced groups only when it asked them.

**Fix.** Under the replica's mutex, the host discards the result if a participant has been fenced since the start. It also does if the timeout has passed, which covers a paused node
that has not learned of the fence. The next query leaves the attempt to the recovery. Refusing whenever the global replica lags was rejected: a cut-off region could resolve nothing.

**Test.** `TestS20SurvivorIgnoresAnAnswerFromBeforeAFence`.
