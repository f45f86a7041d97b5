# A reading block failed once it was a second old

Found by a model testing the core. A `READ ONLY` block read a busy row, paused for 1 s, and got `40001` from a table that never changes: 60 of 60 times.

**Cause.** Flushed versions do not show whether they are uncertain, so an old snapshot was always moved to its uncertainty limit, where the busy row differs.

**Fix.** If that move fails, the block keeps its snapshot, and checks that each further read is the same at the limit. It fails only if a second row has changed
between the two, which S5 requires.

**Elsewhere.** Streaming a large result made the same move, and has the same fix. A block still fails if it goes on to record 100,000 reads, since it must then stop recording them.

**Test.** `TestOldReadingBlockFailsOnlyForASecondUncertainRow`.

**Cost.** Such a block sends a check for each read, and reads the rows at both timestamps once the versions are flushed.
