# Long transactions multiplied the cost of every flush

**Symptom.** Found by a model. 3,000 sessions of one region stayed idle in a transaction for 10 s each. The shop's goodput halved in the other regions, where flushes took 28% of the CPU time instead of 4%.
An overloaded sale collapsed the same way, since its slow transactions pin their timestamps too.

**Cause.** A flush ends a step at each pin. Each step sorted and trimmed the whole 50 ms bucket around it, and each pin had its own Pebble snapshot in every group. Each flush also visited every pin.

**Fix.** The first step that ends inside a bucket sorts that bucket's versions by timestamp, and each step takes only its own rows. That also serves the steps of bulk commits.
Pins with no change between them share one snapshot and take no step, so a group has no more steps than commits. One flush examines at most 256 snapshots that are still in use.

In one run of each build on a shared machine, the other regions kept 0.76 of their goodput before, and 1.00 after.

**Not built.** One step for all pins, which keep its versions in memory. Long transactions would then hold memory in proportion to the write rate, instead of disk space.

**Cost.** Among 25,600 snapshots of a group, an unused one can stay open for 10 s.

**Tests.** `TestFlushStepToPinVisitsOnlyItsOwnRows`, `TestPinsWithoutChangeBetweenThemShareSnapshot`, `TestDensePinsMatchModel`, `TestRetainDropsEveryUnusedPinWithinOneSweep`.
