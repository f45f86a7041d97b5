# Budgets for memory that outlasts a call

**Problem.** The heap check refuses whichever large request comes next. That suits a statement, which frees its memory when it fails. A leader cannot run it
under its mutex, since it may collect the garbage, and it would refuse the wrong transaction ([the bugs](../bugs/accumulated-memory-was-unbounded.md)).

**Decision.** `memory.Budget` is one counter for each kind. A consumer's limit is 80% of what the others leave, with a small minimum. That needs no list of
consumers and no eviction: the largest is at its limit first, and a newcomer always finds room. A replica reports its locks and versions at the end of each step, so
no path can forget a release.

**Rejected.**
- One budget for all kinds. Stalled consumers of slots would then stop writes.
- Escalating row locks to a span. That blocks inserts and rows that the statement has filtered out, and breaks `SKIP LOCKED`.
- Refusing streams while their budget is used up. Smaller pages keep them all running.

**Wrong guess.** A test first expected each follower to stay within the budget. A follower flushes at another tick than its leader, so after a burst it has the old
versions and the new ones: 6.2 MB where the budget was 5 MB. It does not keep the requests, so its heap is no larger than the leader's.

**Limits.** A follower with a lower limit [reports its share](../bugs/leader-ignores-smaller-follower.md). The locks that a commit itself takes are counted but not refused.
