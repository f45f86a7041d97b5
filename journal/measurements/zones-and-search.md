# Correcting the zones and the rate search

## The simulator

It delayed nodes of one zone too, and a delayed message waited for the sender's event loop twice. The receiver now waits for an arrival
time that precedes the data. With 1 ms between zones, a node measured round trips of 1.06 to 1.13 ms, and 0.13 to 0.18 ms inside its zone.
The receiver still pays for an early wake-up and a timer, which count as server CPU. Delays between regions are still rounded up to a millisecond.
`test/benchmark/simulator-0.3.0.patch` gives 0.3.0 the same simulator.

## The search

It varied by 1.7 times on one commit. A trial of 5 s has 50 price changes, so one slow one failed it, and the long trials only descended from
there. [The new search](../../docs/workloads.md#the-search) removes both causes. Its variation has not been measured.

## PostgreSQL's set-up

One search of PostgreSQL 18 from conda-forge, on 4 cores of a shared machine with uniform products, while its sessions and WAL were sampled:

| Suspect | Finding | Change |
| --- | --- | --- |
| The write pool | At about 1,100 a second, 99% of adds to a cart were slow with 8 connections, 69 to 98% with 16 and 16% with 32. Tuning kept 16, since none passed | It starts at 16 per core instead of 4 |
| New WAL segments | None was created. At 3 KB per checkout, the prepared ones would last about 5 minutes at 2,000 a second | A checkpoint recycles them before the long trials |
| Autovacuum | About 8 runs in 20 s. Their effect was not separated | None |
| Syncs | Of 123 samples of statements over 15 ms, 23 waited for the WAL or a standby, and 95 had no wait event | None |
