# A changed `setval` ended the server's retries

Found by a model testing the fixes to transactions. A query string with `setval('keys', max(id))` got `40001` after one conflict that raised the maximum.

**Cause.** 2bd6b8d refused every other argument.

**Fix.** The retry sets the new value if the sequence is still where the first call left it, or if the value lies past all reserved ones. It checks that under the row's lock.

That still refused a slightly higher maximum after the first attempt's own `nextval` had reserved a block. The retry now also proceeds if its own draws
and the node's unused blocks account for every value up to the stored position. The node abandons those blocks in the same step.

**What remains.** Any other value could be drawn twice after what the client sent as one call, so it still gives `40001`.
So does a retry that omits the call, changes any but a sequence's last one, or needs a new value from before it.

**Test.** `TestRetryReplacesTheValueOfSetval`. `TestRetryDoesNotRepeatSetval` and `TestRetryDoesNotReuseAConcurrentDrawOfItsBlock` have refusals.
