# An outdated copy cancelled the refusal

**Symptom.** Found by a model reading the code, and reproduced by the test. With the current read replica down, a recovery used one that had been cut
off for long, and retired the other.

**Cause.** The recovery waited for an unreachable read replica only if it had no copy at all.

**Fix.** It also waits if the copy ends over 5 s below the group's watermark. The first attempt failed its test, because only transactions of several
groups raised watermarks. Any write now does so once it is 5 s ahead. Refusing for every unreachable replica would have blocked the recovery of the
first of two lost regions.

**Cost.** Up to one further global log entry every 5 s for each group with writes. A copy that lacks less than 10 s may still pass.

**Test.** `TestS20OutdatedCopyDoesNotCancelTheRefusal`.
