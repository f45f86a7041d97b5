# The check of a recovery failed while another region was lost

**Symptom.** Found by a model testing the operator's tools. With a key that is unique across regions, `region recover
global` and the recovery of the first of two lost regions ended with `58R01` in every run.

**Cause.** The search for duplicates and orphans reads the regions that are still lost. Only the global recovery had
since learned to defer its check.

**Fix.** Both kinds of recovery print `The check is deferred` and succeed if the check gets `58R01`, the checked regions
have their quorums, and another region does not.

**Cost.** The operator repeats the command after the other recoveries.

**Test.** `TestCheckThatNeedsAnotherLostRegionIsDeferred`.
