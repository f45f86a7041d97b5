# A global recovery reused a group identifier

**Symptom.** Found by a model testing the operator's tools. After a recovery of the global group, one identifier named two groups. Each side got
`58R01` for the other's table, and a node later panicked.

**Cause.** A node saves topology records at once, but the log entries that carried them can be lost. The recovery exchanged only the fence and the
global group's record.

**Fix.** The step that lifts the fence carries the newest version of every record that any survivor has, so nodes, regions and partitions are covered
too. All of them were committed. They need no log entry, since each node saves its view, and a joining node receives one.

**Test.** `TestS21SurvivorsShareTheTopologyOfLostEntries`.
