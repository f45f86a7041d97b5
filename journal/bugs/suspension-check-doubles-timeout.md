# The clock check doubled unavailable_timeout

**Found by** a model that cut one node off from all others under `--detect-suspensions`. Its statements got `58R01` after 9.9 s instead of 5 s, and after 2.2 s with a timeout of 300 ms. Without the flag they took 4.9 s and 0.2 s.

**Cause.** An error [waits for the check](../design/suspension-check.md) too, since it can depend on the snapshot. That included a `58R01`, which had reset the statement's sum of waits.
The check also had the deadline of a sent commit, at least 2 s, and its wait was not added to the sum.

**Fix.** The check waits within the statement's deadline, like every other wait. `58R01` and `40003` reveal no data, and are reported without it.

**Cost.** If both neighbours fail, reads with a timeout below the time to detect that are refused until then. They used to wait beyond their timeout.

**Test.** `TestSuspensionCheckEndsWithinUnavailableTimeout`.
