# The progress of one scan extended the timeouts of later statements

**Found by** a model that ran all earlier reproductions again. While a region was cut off, 6 of 674 and 2 of 972 bounded-stale scans of its rows got `58R01`, against none of 1,855 on 0.4.0.
The script tolerates 1%, so it had passed. No release had this bug.

**Cause.** [The evidence of progress](progress-counted-as-unavailability.md) was never reset. After a page of 3 s, each later statement of that session was refused 3 s late.
An unanswered probe also kept its call, which another session had taken from the pool. Its answer then moved that session's hedge, in a data race, and the read was abandoned.

**Wrong guesses.** A replica that refuses for lack of memory, and a timer of the event loop that fires early.

**Fix.** Each attempt begins without evidence. None of 2,921 such scans failed afterwards.

**Cost.** The bug also excused delays. With 18 scans, a timeout of 500 ms and nine nodes on 5 overloaded cores, 3 of 511 scans got `58R01` after the fix, and 1 of 188 before it.

**Test.** `TestProgressOfAScanExtendsNoLaterStatement`.
