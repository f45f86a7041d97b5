# A recovery's step was dropped as a duplicate of another node's step

**Symptom.** Found by a model running `TestPermanentLoss` with further seeds. In `varied/seed=272`, with a clock bound of
500 ms, `region recover` printed `Recovered region us-east` and then failed its check with `58R01`. A range of the region
stayed unavailable to all nodes, and a repetition of the command did not help. The seed failed in 6 of 20 runs of
00f4894c. It was not reproduced on real processes.

**Cause.** The node with the copy imports the rows into the new group, and the operator's node then sends the
acquisition. Each takes the step's position from its own hybrid logical clock. Clocks that follow a faster one count
up from the same accepted timestamp, so two nodes can return the same value. A group acknowledges a step at its last
position as a duplicate, and does not apply it. Two traced failures each had an acquisition at exactly the position of
the preceding import: the directory then named a group that did not own the range.

An import can collide likewise, with an import from a backup or with the acquisition of an earlier part. Its rows, up
to about 1 MB, are then lost without an error. Only the test below has shown that case.

**Fix.** Before an acquisition, and at the start of each transfer step, the sender logs an empty import. If that
collides, nothing is lost, and the sender's later positions exceed the group's last one. No format or message changes.

**Elsewhere.** The imports from a backup or a rewrite all come from the operator's node, before any transfer. The
positions of an ordinary move come from leaders with disjoint leases, each try starts with an empty import, and its
acquisition has the maximum timestamp.

**Cost.** One more round trip for each acquisition, and for each transfer step, which lasts up to about 5 s.

**Test.** `TestS20StepAtTheTimestampOfAnotherNodesStepIsApplied` forces both collisions. Without the fix, one case
loses rows and the other gets `58R01`. With it, the seed passed 91 of 91 runs.
