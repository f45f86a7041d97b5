# Why cross-region checkouts exceed 750 ms below saturation

They are retries after a price change. No single attempt was that slow.

## Method

A build logged the phases of each global commit, under `test/benchmark/fixed-rate.sh BINARY five-regions 1200` for 90 s on 9 cores, at ef32f284.
Other work shared the machine.

| Of 10,563 attempts | |
| --- | --- |
| The slowest, from its first statement | 702 ms |
| A typical one on the longest route, ap-northeast to sa-east | 620 ms: 250 for the hold, 280 for the decision, 90 for the commit wait |
| Retries | 31, in six bursts |

So packet loss, the export frontier and lock waits, the first guesses, are not the cause. In six runs of 12 s at 2,500 a second, the two with a p99 above 750 ms
had 29 and 38 retries, and the others 0, 1, 8 and 38.

## Why it stays

A checkout reads its prices at its start, and takes effect about 570 ms later. If one changes in between, it fails, and its retry cannot
see the new price before that is settled (S6). So it ends at least E and a whole attempt after the change.

| Option, not built | Why not |
| --- | --- |
| Fail at the remote hold once a change is announced | The retry must still wait for the change |
| Delay the change until open checkouts have committed | Those that start meanwhile read the old price too |
| Make the read wait for an announced change | It delays the nine local checkouts in ten, and the others end no sooner |

By calculation, 0.2 Zipf-drawn changes a second fail 0.3% of the checkouts, against an allowance of 1%. But the best seller is in a fifth of the carts, so
each change of it fails about 0.12 s of traffic. That is 1% of a run of 12 s, and 0.2% of one of 60 s. So a p99 of a short trial says nothing about the rate.
