# A repeated recovery certified zero loss that its first run had doubted

**Found by** a model reading [the recovery](../../docs/recovery-design.md), and repeated on the planner alone. It was in no release.

**How it showed.** A witness with an older disk lacks entries that it had reported, so that T is below the logged frontier. The first run says so. If it was
interrupted after it had stored T, the next run printed `Zero loss is certified`.

**Cause.** The frontier advances again once T is stored, so a repeated run skipped the comparison.

**Fix.** The recovery point keeps the frontier, as it keeps `Required`.

**What remains.** The frontier that a gateway computes is ahead of the logged one. If the only witness with a commit returns with an older disk, and its report never
reached the global log, no survivor has a trace of that commit. That is the loss of another disk, which the guarantee excludes, but the plan still certifies zero loss.
A second model showed that the false certificate has a fix, which is not built: `findZeroLossDoubt` can count a witness as missing if it restarted without a proof that its
disk is current (S12), and has not caught up since.

**Test.** The case `stored below frontier` of `TestS20RecoveryTimestampIsTheLowestOfTheBestWitnesses`.
