# A returning node renumbered the built-in OIDs

**Symptom.** Found by a model testing f1addad, which caused it. A node of 0.2.0 missed the upgrade to e00228e and returned after the next one. Stored `regclass` and
`regproc` values then named other objects.

**Cause.** An upgrade from format version 3 recorded no numbering, so the late node recorded its own.

**Failed attempts.** At first the earliest record won, which a late node that started with the others could be. Then the newest numbering won (432beaf). But a late node
applied its own until another had recorded theirs, and a node of a 0.2.0 cluster that had once been started with e00228e imposed that release's numbering.

**Fix.** No single directory tells which release served last. An upgrade now also saves the term of its last global entry, and a node that finds no recorded numbering asks
the global voters before it uses a catalog. The highest term in a majority wins, and within that term the older release, which accepts no entries from a newer one.

**Cost.** A method between nodes, one more read of the log at an upgrade, and a round trip before the first statement. Without a majority, each login asks again, for up to a second.

**Later.** A node that joined with an empty directory used the newest numbering until an upgraded one had recorded the cluster's. Its admission now waits for that record.
Eighteen natural timings did not show the bug; `TestNodeThatJoinsDuringAnUpgradeKeepsBuiltInOIDs` delays the record. Letting every node ask the voters was rejected: new clusters record nothing, so a cut-off node would ask at each login.

**Tests.** `TestUpgradeRecordsFixedNumbering`, `TestUpgradeKeepsTheNumberingOfTheReleaseThatServedLast`.
