# The loser of a race for a key repeated its deadlock for 53 s

**Found by** seed 690081 of the random SQL histories: three transactions got no answer for 53 s, and then committed.

**Cause.** One statement had a hold in another region, and lost a race for a unique key whose winner waited for that hold. The loser released its locks and restarted.
A logged hold outlasts that release, so each restart closed the same cycle, until the limit of restarts.

**Fix.** A transaction with holds that loses again after a release waits for the key alone, as one with earlier locks does. That reports a real deadlock after 1 s.
In the test the winner waits 2.3 s instead of 35.

**Cost.** An interactive block can get `40P01` there, as it would in PostgreSQL.

**Test.** `TestRaceForAKeyThatDeadlocksThroughAHoldEnds`.
