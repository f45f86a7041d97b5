# Failed links and dead connections

## Problem

With the link between us-east and eu-west down, eu-west still received the global log through other regions, but could not send
the global leader a commit, a fence or a lease acknowledgement. Its holds stayed unresolved until the heal, and its checkouts fell to zero.
Separately, one connection that dropped its packets kept a gateway from a leader for 937 s, because heartbeats used another.

## Where to route

| Option | Outcome |
| --- | --- |
| The router sends requests for the global leader through a follower | Covers only those. Holds in the other region, deadlock reports, acknowledgements and Raft itself need the same. Not built. |
| Move the global leadership to a region that reaches all | The two regions still cannot reserve each other's stock. Not built. |
| Tunnel whole connections through a third node | Keeps order and TLS from end to end. But each connection needs 0.5 to 0.8 s of handshakes (computed), twice in a row, after 1.2 s of detection. Not built. |
| **Relay frames over the third node's existing connections** | Chosen. The search starts halfway through the timeout, so the peer never counts as unreachable. |

Slowest statement after the fault, in virtual time (`go test ./test/integration -v -run OneLinkIsDown`): local 3 ms, cross-region
1.9 to 2.5 s, price change 1.8 to 2.1 s. Nothing is sent for relays while all links work.

The progress check of the simulation then found four gaps:

- A global leader that only other regions could reach kept its quorum, and its own region had no route to it, since traffic inside a region
  is never relayed through another. Such a node now hands over (1.5 to 1.7 s).
- After a one-way failure, replies to old calls kept arriving as their commits ended, and counted as signs of life. Detection took 3 s
  instead of 1.2. A distant peer's reply now counts only if its call is at most about half a second old.
- With a node cut off from half of its peers, the first candidates could all share the failure, and one further candidate a second took
  over 4 s. The search now goes through each region's nodes in turn, five times in 1.6 s.
- A duplicate of a sideloaded log message waited for pieces that its first copy had released, and blocked the global log of its receiver
  for 2 to 10 s. The first guesses, lock starvation and schema changes, were wrong. A receiver now remembers the pieces that it has used.

## The time after detection

`TestEveryRegionCommitsWhileOneLinkIsDown` occasionally exceeded its limit of 3 s (3.108 s). The first suspects were failure detection
and the relay search. A trace of every attempt cleared both: each route was ready when its direct link timed out. Two other things took the time:

- The router took the failed call for a lost leader and tried the other voters. One attempt in four ignores the leader hint, so the search
  had no bound. A call whose direct link has been replaced by a relay now goes to the same node once more.
- Probes use the Control connections, so the relay often had no Foreground connection to the destination. Each first attempt took 440 ms
  instead of 220. Choosing a route now sends one Foreground message through it, which opens both hops while the direct link times out.

The slowest reservation of each run, in seconds of virtual time (minimum / median / 90th percentile / maximum). The second change was
measured only on top of the first.

| Version | us-east and eu-west cut both ways, stock in eu-west | ap-northeast to us-east cut, stock in us-east |
| --- | --- | --- |
| Before | 2.10 / 2.19 / 2.65 / 2.87 (96 runs) | 2.01 / 2.43 / 2.89 / 2.94 (32 runs) |
| Retry the same node | 1.65 / 1.74 / 1.75 / 1.76 (96) | 1.77 / 2.45 / 2.89 / 2.94 (32) |
| **And open the Foreground connections** (chosen) | 1.45 / 1.55 / 1.55 / 1.55 (96) | 2.10 / 2.13 / 2.63 / 2.64 (96) |
| And switch to a known route when one connection times out | Not measured | 1.53 / 2.15 / 2.57 / 2.57 (64) |

The last option was dropped: 70 ms does not justify a second trigger for closing all connections to a peer.
In the slowest traced run of the one-way case, the link lost a commit request. The gateway detects the failure after up to 1.6 s, and then
needs three relayed round trips in sequence: fence, prepare and commit.

## Dead connections

| Option | Outcome |
| --- | --- |
| `TCP_USER_TIMEOUT` | Linux only, and no simulation covers it. It misses a caller that has nothing left to send, and fires when an overloaded peer stops reading. Not built. |
| A heartbeat on every connection | It queues behind large transfers and slow handlers, so overload would close working connections. Not built. |
| **The accepting side acknowledges activity from a timer** | Chosen. A busy reader counts as activity. Only a connection with no replies costs anything: at most five frames a second. |
