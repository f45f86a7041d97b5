# Followers outgrew their memory limit

Found by a model testing large loads, in two forms. The figures are single runs of three nodes with `GOMEMLIMIT=1GiB`, on a busy machine.

| Load | Followers' resident memory before | After |
| --- | --- | --- |
| Small updates in one group, and 100 KB inserts in another | 2,053 and 2,037 MiB after 1,853 MiB of inserts | 783 and 806 MiB after 3,369 MiB |
| Inserts while one follower's store has stalled | 3,073 MiB after 2,716 MiB | 802 MiB after 3,577 MiB. The other two then took 1,091 and 1,147 MiB instead of 675 and 934, probably for the entries that they keep for it |

**Cause of the first.** A decoded entry aliases its envelope, which carries the entries of all groups. A feed counts only the entry, so each small one kept a large envelope allocated.

**Fix.** The entries of a message that is less than half of its envelope are copied. So at most twice the counted size stays allocated, and a bulk load's entries are not copied.

**Cause of the second.** Only a leader's state machine throttles by its unflushed bytes. A follower or a read replica applied every entry, and kept it until the store had flushed it.

**Fix.** While the store is slow and the node has over 256 MiB of unflushed entries, each group with more than an equal share refuses appends and shipments. It catches up later, by a snapshot if necessary.

| Rejected from reading | Why |
| --- | --- |
| A limit that also applies to a working store | A flush may need a later entry, such as the outcome of a prepare, so the replica would never resume |
| Refuse only after a stall of 3 s | A store that is merely too slow blocks writes often, but briefly |
| One limit for the node | A bulk load would stop the global log, and with it all SQL on that node |

**Tests.** `TestSmallEntriesDoNotAliasALargeEnvelope`, `TestReplicasWithStalledStoresBoundTheirBacklog`.
