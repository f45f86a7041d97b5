# A recovery did not repeat a move into a group without a copy

**Symptom.** Found by a model testing the operator's tools. An `ALTER TABLE` moved a table into a region that was then
lost. The new group counted as `no copy`, and the recovery kept no row, although the old home still had all of them.

**Cause.** A rewrite was repeated only for a copy with an earlier timestamp. There is no timestamp with
`read_replicas = 0`, or, as the tester saw, after the restart of a read replica that has never received a write.

**Fix.** A rewrite that moves rows is also repeated for a part without a copy, and the plan says so.

**Cost.** The recovery reads the old storage of such a table.

**Test.** `TestS20RecoveryRepeatsAMoveIntoAGroupWithoutACopy`, which uses `read_replicas = 0`.
