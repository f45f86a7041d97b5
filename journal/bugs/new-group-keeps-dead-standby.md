# A new group kept a dead node as its only standby

**Found by** a model, on 300 nodes: the group was still reported as unrecoverable after five minutes.

**Cause.** The planner of a split or a move does not poll other regions, and takes their nodes for live. The new leader then counted `--dead-node-timeout` from its own first poll.
That wait spares a node with a copy, but this one never had any. The witnesses kept the log from its first entry meanwhile, within their quota.

**Fix.** While a group awaits its export, a silent standby or witness is replaced at once.

**Test.** `TestNewGroupKeepsNoDeadStandby`.
