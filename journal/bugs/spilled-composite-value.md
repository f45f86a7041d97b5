# A spilled composite value could not be read

**Found by** a model that tested 0.4.0.

**How it showed.** A large `UPDATE` of a table with a composite column and an `AFTER` trigger or a transition table failed with `XX000`.

**Cause.** The file of events stores a record's fields as an index into a list that its encoder keeps. A reader began with an empty list.

**Fix.** A reader starts from a copy of the encoder. The external sort already uses one for both directions, and reports send no records.

**Test.** `TestSpilledEventsKeepTheirCompositeValues`.
