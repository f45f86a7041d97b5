# The loser of a race for a unique key got `40P01`

Found by a model auditing the release. On a loaded machine, 1 of 3,087 blocks with an earlier lock got `40P01` instead of `23505`. None of 3,924 without one did.

**Cause.** The loser [withdraws its statement's locks](unique-race-released-locks.md), and took the fourth deadlock after that for a real one. But a nearby
detector can report four before the withdrawal has reached a distant leader.

**Fix.** A deadlock is real only if its wait also began at least 1 s after the withdrawal. A withdrawal that a fault delays for longer can still give `40P01`.

**Elsewhere.** No other victim continues with some of its locks.

**Cost.** A real deadlock through such a key is reported up to 1 s later. The losers still learn of the duplicate one after another, the last of nine after 3 to 6 s.

**Test.** `TestLateWithdrawalDoesNotFailTheLoserOfARaceForAUniqueKey`.

**Faster answers, not built.** Each loser locks the key in every region before it sees the duplicate, so the losers take a round trip each, in turn. A shared lock cannot replace that,
since it does not wait for an exclusive lock before its prepare. A leader could answer an insert of a present key without a lock, if the gateway then abandoned its calls to the other regions.
Or the gateway could read the key without a lock while it waits, which must not prolong `unavailable_timeout` in a cut.
