# A recovery repeated serial values after a `RESTART`

Found by a model testing the latest fixes. A copy lacked `ADD number serial`, and the sequence was restarted afterwards. Later inserts got the values of the recovered rows.

**Cause.** The fill drew from the recorded descriptor, whose state `RESTART` had replaced. A regression of 1113649.

**Fix.** `LoadRewrites` takes the column's current sequence if that has another state. `nextval` in `USING` already used it.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks/restarted_sequence`.
