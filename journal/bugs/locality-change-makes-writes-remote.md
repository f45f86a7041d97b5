# A change of locality makes local writes remote

Found by a model checking a record of requests. During an online change of `home_region`, local writes got `58R01` while the new home was cut off.

**Cause.** Writers also maintain the rewritten rows, which are in the new home.

**Open.** No fix was tried. Writers would have to log changed keys locally, for the backfill to copy before it publishes.

**Test.** `TestChangeOfHomeRegionStillGivesLocalWritesThatNeedTheNewHome`, an expected failure.
