# A rollback's timestamp followed the acknowledgement of a lost commit

Found by a model rerunning earlier reproductions, in 4 of 4 runs. A recovery lost a commit that was acknowledged 10 ms before the printed timestamp, by the client's clock.

**Cause.** A commit's timestamp comes from its leader's clock, which may be ahead by `--max-clock-offset`. The command printed such timestamps without a margin. The simulation
of permanent losses subtracted the offset itself, and so could not notice.

**A first fix** (36b91234) preferred a closed timestamp to the one just before the first partial commit. That only hid the bug: with the lost region's clocks 400 ms ahead, a commit
was acknowledged 316 ms before the printed closed timestamp, and lost. The order stays, since all replicas have pinned closed timestamps.

**Fix.** Each printed timestamp, of a copy, a backup or the global group, is earlier by the maximum offset. The simulation no longer subtracts it.

**Cost.** None: the recovery keeps the same commits.

**Test.** `TestS20PrintedTimestampPrecedesTheAcknowledgementOfALostCommit`.
