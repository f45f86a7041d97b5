# A returning node renumbered the built-in OIDs

**Symptom.** Found by a model testing f1addad, which caused it. A node of 0.2.0 missed the upgrade to e00228e and returned after the next one. Stored `regclass` and
`regproc` values then named other objects.

**Cause.** An upgrade from format version 3 recorded no numbering, so the late node recorded its own.

**Fix.** That upgrade records `FixedNumbering`.

**What remains.** The first node to record wins, so the late node must not start together with the others.

**Test.** `TestUpgradeRecordsFixedNumbering`.
