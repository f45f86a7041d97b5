# A rollback's timestamp followed the acknowledgement of a lost commit

Found by a model rerunning earlier reproductions, in 4 of 4 runs. A recovery lost a commit that was acknowledged 10 ms before the printed timestamp, by the client's clock.

**Cause.** Since f8abc3ea a rollback went to just before the first partial commit. That timestamp comes from the leader's clock, which was presumably ahead; its offset was not measured.

**Fix.** The earlier closed timestamp is preferred again, which discarded about 0.1 s more in those runs.

**What remains.** Where only the later timestamp serves, it is still printed without a margin for the clock offset.

**Test.** Only the reproduction on real processes, which passed once. There is no Go test yet.
