# Detecting a bad clock

## Problem

Fresh reads from a remote replica are correct only while every clock is within E of every other. A node has to
notice that its own clock is wrong before it relies on a reading, and its mistake must not stop healthy nodes.

## Steps

`time.Now` returns a wall and a monotonic reading. Their difference changes only when the wall clock steps, so each
reading is checked at the cost of one subtraction. A periodic check was rejected: readings taken between the step and the
check would enter the HLC, and an HLC never goes back. After a step the node keeps counting from the old difference and
refuses to serve until peers confirm the new time. A step of an hour therefore leaves no trace once it is corrected.

Measurements from before the step are discarded. After a suspension it is the monotonic clock that is wrong, and
they would vote against the correct wall clock.

## Voting

A heartbeat measures an offset to within half a round trip.

| Rule | Outcome |
| --- | --- |
| Stop when the offset provably exceeds E against most peers | With 2 neighbours and 12 peers 200 ms away, no offset below E + 100 ms ever gets a majority. Rejected. |
| Majority of the peers whose measurement proves something, either way | The neighbours decide. But with one neighbour dead and the other wrong, the healthy node stops. |
| The same, needing two accusers unless only one peer was measured | A test stopped all three nodes: each healthy one had so far measured only the bad one. |
| The same, needing two accusers once two peers have ever been measured | Chosen. |

Heartbeat replies say whether the peer trusts its own clock, and a serving node ignores those that do not. A clock that
stepped or restarted wrong thus accuses nobody; only slow drift is put to the vote.

That vote missed a real fault ([separate-machines.md](../measurements/separate-machines.md)): a clock 76 ms from one neighbour and 49 ms from the
other had one accuser, kept serving, and caused stale reads. Now, of any two serving nodes that are provably more than E apart,
the one stops from which most clocks are farther by their point estimates.

After a step the test is stricter, since the node that stepped is the suspect: one accuser is enough, and so is a distant
peer that the step moved clearly beyond E by its point estimate.

Nodes that start together have no serving peer, so [a reachable quorum of the global group must agree too](../bugs/joint-start-confirms-wrong-clocks.md).

## What went wrong

- The wait of E after a restart was first computed from the wall clock. In the simulation a node that restarted an hour
  ahead kept waiting after its clock was corrected (2 of 400 seeds). It is now timed on the monotonic clock.
- Heartbeats first reported the time from before a step. When every clock steps together, as on a laptop that wakes from
  sleep, no node could then ever be confirmed. They now report the new time.

## Timestamps from the future

A clock that drifts to just under E ahead of node A is accepted by A, whose HLC can then be up to 2E ahead of a slow
node B. If B rejected A's frames, one bad clock would separate two healthy nodes. B instead delays such a frame until it
is within E, and rejects only frames more than 2E ahead.

## Not detected

- An offset beyond E, reached by drift, that is within half a round trip of E, or where neither clock has a majority nearer to it.
- A step smaller than E/25 (at least 0.5 ms), until several add up.
- A suspension that stops both the wall and the monotonic clock, until the next heartbeat round.
