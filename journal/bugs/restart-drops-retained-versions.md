# A restarted read replica dropped the versions for a rollback

**Symptom.** Found by a model testing c8ebecd9. One group's only read replica was stopped, another group's was restarted, and the region was lost 12 s later. The recovery kept
a transaction in part.

**Cause.** The progress of the other groups is kept in memory. A new process waited 5 s for it, and then ignored a group that had sent none. A stopped replica sends none.

**Fix.** For the first minute of a process, such a group counts as lagging by the maximum of a minute. After that minute, any progress that the previous process had is past that bound too.

**Cost.** While all read replicas of a group are down, a restarted replica of the same home keeps up to 32 MiB of versions for a minute instead of 5 s. Not measured.

**Test.** `TestS20RestartedReadReplicaRetainsVersionsForAStoppedSibling`.
