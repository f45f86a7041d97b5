# Fault runs before 0.2.0

Each batch ran the same seeds of `internal/tools/faults`: up to 10,000 short ones from 500000, 150 long ones (`-duration 2m -checkout-rate 10`),
300 with direct commit and 300 with full scans. A seed does not fix goroutine scheduling, so each batch explored other interleavings. A batch
was stopped once it had led to a fix.

| Commit | Short seeds run | Failures | Cause |
| --- | --- | --- | --- |
| `33779a3` | 3,793 | Scans 540262 | Probably the serial detection below |
| `a0c4eb5` | 5,694 | Direct 530293; long 520013; three scans | Split votes; a second fault; lock waits |
| `ad512e2` | 4,221 | **Long 520038**; four scans | Two snapshots in one statement |
| `08f2c6f` | About 9,900 | **Short 507741**; two scans | A lost leader hint |
| `fed63fb` | 10,005, and no other kind | None | |

## Fixed

- **A bounded-stale statement returned an index entry and a row of different snapshots.** Its second read went to a replica that had just resumed,
  so the snapshot stepped back. The first read was then checked on that same replica, which had not seen the change. Such a statement now restarts.
  This was the only wrong answer in about 27,000 runs, and a directed test reproduces it.
- **Global writes failed for good under a healthy leader.** A voter with a full disk campaigned during a short pause of the leader, and restarted
  without that term. As we read it, the term had already spread in shipments, and every replica then ignored reports of the real leader. Until
  gateways came to rely on that hint alone, asking the voters had hidden this. The seed failed 13 of 60 runs before the fix, and 0 of 90 after.
- **Two live voters split the vote in about a third of elections**, four times in a row in the failed seed. The lower id now ignores a pre-vote that crosses its own.
- **A gateway noticed a cut-off region one voter at a time**, and kept its locks elsewhere meanwhile: 3.1 s at a round trip of 240 ms, now 1.8 s.
  Our first fix, watching all voters after the first failure, gained nothing; they must be watched from the call on.

## Not fixed

- In about 1% of the scan seeds a probe waits 3 to 6 s for a lock. In the two that we traced, the holder also wrote a global table, and so waited
  for the read leases of the cut-off region. Announcing that write before taking regional locks would avoid it, at a round trip per such commit.
  The test keeps its 3 s limit.
- In long seed 520013 a flipped byte was first read just after another region was cut off, which left the global group without a majority for 4 s.

## Real processes

At `08f2c6f`, twelve runs of `regionsql sim stress --duration 10m --checkout-rate 30` passed, four each with E of 5, 50 and 500 ms.

At that commit, nine machines in three regions, without added delay, ran `workload run shop --rate 400 --duration 45s`. Two nodes of the primary
region lost power in turn, and then all three together, with their shared memory. `workload check shop` found all 17,795 acknowledged orders.

## After the rewrite of the transaction core

Each seed ran in its own process: `go test ./internal/tools/faults -run TEST -seeds 1 -seed N`.

| Commit | Runs | Result |
| --- | --- | --- |
| `c88654a` | 200 seeds of `SQLHistories`; shop seeds | One torn read (contention-review.md). Nearly every shop seed with bulk transactions spun on immediate deadlock retries |
| `3ee543d` | 512 shop seeds; 1,024 of `FullScans` | 9 shop seeds still spun. Repeated victims now back off. All scan seeds passed |
| `1bb00f7` | 1,024 shop seeds and 9,216 others of `Simulation` | Seed 202053 failed the progress check: a cross-region commit took over 4.5 s while node 3 was cut from six peers |
| `1bb00f7` | 24 runs of `sim stress --duration 5m`, eight for each E | Passed |
| `1bb00f7` | 512 seeds of `SQLHistories -concurrency 100` from 5000 | 3 failed on a slice bound |
| `04d7d13` | The same seeds | 247,931 histories, no violation |

Seed 202053 never failed again, so its cause comes from reading. A regional leader that was cut from its followers, but not from other regions,
kept their requests until Raft's quorum check, after 2 to 4 s. `TestRegionalLeaderWithoutAQuorumReleasesItsCallers` took 5.0 s. Such a leader now
steps down after 1 s, as the global one did, and the test takes under 2 s. The seed then passed 137 runs.

The slice bound hid a breach of S7. A snapshot move that passes a schema change replaces one read by several. If the move then failed,
the locking read discarded itself by its old index, and with it reads of earlier statements. Each of the two changes was correct by
itself, and a review of the later one had found nothing.
