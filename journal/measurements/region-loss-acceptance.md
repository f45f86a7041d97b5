# Acceptance tests of region loss

`TestPermanentLoss` used to allow as many partial transactions as the recovery had counted. It now allows none within `tolerated_losses`, and no lost
global or region-durable commit. `regionsql sim region-loss` checks the same with the shop on real processes. A model that wrote none of the recovery wrote both.

| Run | Commit | Result |
| --- | --- | --- |
| `TestPermanentLoss`, seeds 1 to 100 | 058fad8d | 8 failed |
| `TestRegionLossUnderTheShop`, seeds 1 to 40 | 058fad8d | All passed |
| `sim region-loss`, seeds 1 to 3 | 058fad8d | All passed |
| `TestPermanentLoss`, 652 seeds | b22d723d and 2a8359db | 3 failed |
| `TestSimulation`, 200 seeds with the shop | b7cff151 | 3 hung |
| `sim region-loss`, 19 runs at 100 checkouts a second | 943865ff | 18 passed |
| `sim region-loss --reboot`, seeds 1 to 20 at that rate, on three shared cores; the even ones region-durable | 470fb823 | All passed, and none lost a region-durable order |
| `sim region-loss`, seeds 21 to 24 at that rate, together on eight cores | c17734e9 | Three passed, each with the certificate. Seed 22 failed |

In the failed run of 943865ff, at a load average of 120, the query of `regionsql.ranges` that chooses a standby exceeded its 5 s beside a move and a rewrite. The run ended before
its recovery. The cause is unknown. Seed 22 failed the same way: that query took 5.2 s beside moves, in a region whose commits then took up to 4 s.

A reboot is an accepted reason for withholding the certificate, and withheld it in 18 of the 20 runs. So only runs without `--reboot` test that requirement. None of the 20 needed a recovery of the global group.

## Bugs of the system

- Seven of the first eight failures followed a global recovery. With a small memory budget a commit of the topology became a bulk transaction, which the
  global state machine does not inspect. The recovered region stayed marked as destroyed, and a repeated command recovered it again. 1e693f92 fixed that.
- The three hangs had one cause. A new standby started a flush in each round of placement, whether or not the last had ended. With a stalled store, those
  flushes queued memtables until Pebble stalled all writes. It holds a mutex meanwhile, which stops virtual time; on a slow disk it would have stalled the node.
  A standby now has one flush in progress. The three default seeds had passed.

## Mistakes in the tests

- Seed 44 expected a global recovery to succeed while nodes of a running region were unreachable. The refusal is right, since no survivor can prove that they
  were off. The test now passes `--accept-partial-transactions` there, and still allows no partial transaction and no index repair.
- Seeds 32 and 47 lost two of four nodes and no quorum. The new bound on the recovery's timestamp was applied although there was none.
- Seed 264 rebooted a global voter while three were lost and their replacements were still learners. The test allows the resulting outage (S12), but
  counted the voters of the topology. It now counts those of the leader's Raft configuration.
- The check that no index needs a repair had become vacuous, because a whole recovery runs none. A second model noticed. The test now repeats the command.
- The first version of `sim region-loss` required `Zero loss is certified`. A witness that was cut off while its group was created has no log, so the recovery
  rightly withholds that. The check of every acknowledged order remains.
- Witnesses made most nodes peers of one another, so no case of `TestS2StepsLeaveNoReadStale` needed a neighbour's spread any more. Its mutation showed that.
