# A receipt took unreplicated rows to other regions

Suspected by a model reading the code, and then reproduced. A forwarded `UPDATE` of a replicated table returned a value of one with `read_replicas = 0`, and the
witness files of both other regions had it.

**Cause.** The receipt logs the reply in the group that the statement writes.

**Fix.** The receipt has no reply if the statement returns rows and uses tables of both kinds, or calls a routine while any table is unreplicated.

**Test.** `TestReceiptTakesNoUnreplicatedRowToAnotherRegion`.

**Cost.** If the reply of such a statement is lost, its client gets `40003`.
