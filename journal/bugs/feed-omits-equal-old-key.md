# A feed omitted the old key when `11` became `11.0`

**Found by** a model, as a lead. Another reproduced it on a real process, also for `0` and `-0`, and for `1 day` and `24 hours`.

**How it showed.** The update had no old key, so a consumer that identifies rows by their text kept both.

**Cause.** The identity was compared by SQL equality. PostgreSQL compares the stored bytes.

**Fix.** Equal values of a type whose key is lossy are also compared as text.

**Cost.** Two conversions for each such identity column of an update; not measured.

**Test.** `TestUpdateToAnEqualKeyWithAnotherTextHasTheOldKey`.
