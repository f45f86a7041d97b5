# A returning node renumbered the built-in OIDs

**Symptom.** Found by a model testing f1addad, which caused it. A node of 0.2.0 missed the upgrade to e00228e and returned after the next one. Stored `regclass` and
`regproc` values then named other objects.

**Cause.** An upgrade from format version 3 recorded no numbering, so the late node recorded its own.

**Fix.** That upgrade records `FixedNumbering`. At first the earliest record won, which a late node that started with the others could be. Now the newest numbering
wins, unless a restore has marked its own as final, in a new field of root's descriptor.

**What remains.** A late node that starts together with the others applies its numbering until one of them has recorded theirs.
A node of a 0.2.0 cluster that was once started with e00228e imposes that release's numbering when it rejoins, because its directory has format version 3.

**Test.** `TestUpgradeRecordsFixedNumbering`, `TestNewestOIDNumberingWinsUnlessRestored`.
