# A failed rejoin blocked every later one

Found by a model testing the fix of [a group with one voter](group-created-with-one-voter.md), which caused it (b920ecf).
One of five voters returned with an empty disk, and failed before its promotion. A second voter with an empty disk then never voted again, so three running nodes could not commit.

## Cause and fix

The leader did not remove the second old identity, since that would shrink the quorum, and it added a new identity only after that removal.
In this case it now promotes the new identity first, and then removes the old one. The configuration briefly has two voters on one node, of which only one can answer.

## Test

`TestVoterRejoinsAfterAnotherFailedWhileRejoining`, for five regional and seven global voters. Both failed without the fix.
