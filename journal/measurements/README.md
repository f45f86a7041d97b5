# Measurements, tests and reviews

## Measurements

| Entry | Subject |
| --- | --- |
| [The baseline](baseline.md) | The first commit that was checked end to end |
| [The load generator](load-generator.md) | A driver that hides no queueing and checks every answer |
| [Comparison with PostgreSQL](postgresql-comparison.md) | The highest checkout rate on the same cores |
| [The rate that holds for 60 s](sustained-rate.md) | Sustained checkout rates against release 0.2.0 |
| [Correcting the zones and the rate search](zones-and-search.md) | The delay between zones, the rate search and PostgreSQL's set-up |
| [Sustained rates against 0.3.0](rates-against-0.3.0.md) | Each run of 60 s, and what missed first |
| [Sustained rates against 0.4.0](rates-against-0.4.0.md) | Five regions with and without zones, and the fixed part of the CPU time |
| [Sustained rates of 0.5.0](rates-of-0.5.0.md) | Five regions and one, alternated with 0.4.0: no clear gain |
| [Figures from before 0.3.0](figures-before-0.3.0.md) | All runs of rates, hot rows, faults and bursts, beside release 0.2.0 |
| [Figures of 0.4.0 and earlier builds](figures-of-0.4.0.md) | What the performance page had before 0.5.0, with the commands |
| [Acceptance tests of region loss](region-loss-acceptance.md) | What the strict seeds and the shop on real processes found |
| [Tests on separate machines](separate-machines.md) | Scale and faults on a real network |
| [The whole peak on separate machines](peak.md) | 25,000 checkouts a second with TLS, export and order history, and its bursts and faults |

## Tests and reviews

| Entry | Subject |
| --- | --- |
| [The history checker](history-checker.md) | Checking strict serializability from outside |
| [Random SQL histories](sql-histories.md) | Searching for a serial order of arbitrary transactions |
| [Testing with faults](fault-simulation.md) | A whole cluster in virtual time |
| [Fault runs before 0.2.0](final-fault-runs.md) | Batches of up to 10,000 seeds |
| [Repeated test runs](repeated-test-runs.md) | Failures that depend on goroutine order |
| [Differential fuzzing of functions](differential-fuzzing.md) | Random calls compared with PostgreSQL |
| [Locality of a conventional schema](locality.md) | Children in their parent's region, serial keys that commit locally, and forwarding by key |
| [Equivalence of queries, dates and templates with PostgreSQL](query-equivalence.md) | Wrong answers that the random queries missed |
| [Review of the transaction protocols](protocol-review.md) | Defects found by reading the transaction code |
| [Review of replication](replication-review.md) | Defects found by reading replication, storage and clocks |
| [Review of the contention protocols](contention-review.md) | Defects where two hot-row features meet |
| [Review of local keys and later protocols](locality-review.md) | Defects of `region_from`, serial keys and batched advisory locks |
| [Release audit](release-audit.md) | The documented promises, checked by separate clients |
| [Feeds, backups, routines and reads together under faults](feature-interactions.md) | The promises of those features, checked by separate clients |
| [The promises of 0.4.0, checked from outside](promise-check-0.4.0.md) | All features together under faults, upgrades and a region loss |
| [The promises of 0.5.0, checked from outside](promise-check-0.5.0.md) | Counts and a verdict for each promise; one late refusal |
| [Why cross-region checkouts exceed 750 ms](cross-region-tail.md) | Retries after a price change, and why short trials miss |
| [Routines, triggers and queues](routines.md) | Their speed against PostgreSQL; job queues on five regions |
| [Restores of an archive under the shop's load](archive-restores.md) | 40 restored moments, a region from a backup, and the search for credentials |
| [Unmodified applications, MERGE and materialized views](applications.md) | Two shops on five regions; three further applications; statement times against PostgreSQL |
| [Scenarios at half of the sustained rate](scenarios-at-half-rate.md) | Durations, invalid runs and likely causes of the misses |
| [Long runs of release 0.4.0](release-0.4.0.md) | Seeds, histories and the two violations of the audit |
| [The rolling upgrade from 0.4.0](upgrade-from-0.4.0.md) | Real processes under load, with a feed, an archive and jobs; the fixtures of all releases |
| [Verdicts on the silent differences](silent-differences.md) | Which documented differences from PostgreSQL lose data or give wrong results |
| [Verdicts on access and secrets](access-verdicts.md) | Logins, keys on other regions' disks, and the secrets of backups |
| [The cost of the fixes after 0.4.0](cost-of-fixes-after-0.4.0.md) | CPU per checkout is at most that of 0.4.0 at a fixed rate; a publication adds 3 to 12% |
| [Overload against 0.4.0](overload-against-0.4.0.md) | Goodput holds at twice the capacity, but not for the shop at four times or after a kill |
| [Scenarios after 0.4.0](scenarios-after-0.4.0.md) | Thirteen scenarios, three runs each, and those that did not run |
| [Scenarios of 0.5.0](scenarios-of-0.5.0.md) | The other scenarios, three runs each; restarted nodes had the driver's cores |
| [Where the time goes at the peak](where-the-time-goes.md) | The main job at full size, before and after the changes for speed |
| [CPU per operation at 1, 10 and 100 times the concurrency](backlog.md) | Which work grows with the backlog |
| [The sale at full size](sale-at-full-size.md) | 50,000 full checkouts a second on separate machines, while a zone loses power |
| [Checks that changed with the fixes of overload, locks and subscriptions](changed-checks.md) | Each change, and its verdict |
| [Damage to every record](damaged-records.md) | 8,002 damages of the files of a node, with and without peers |
| [Checks that could not fail in 0.4.0](weakened-checks.md) | The result of 33 actions, and which known-issue scripts can fail |
| [The bugs between 0.4.0 and 0.5.0](bugs-of-0.5.0.md) | Each verdict, and what the fixes cost |
| [Long runs of release 0.5.0](release-0.5.0.md) | Seeds, histories, and the reproductions that still show a bug |
