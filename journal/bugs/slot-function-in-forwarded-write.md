# An insert of a slot's changes into another region lost them

**Symptom.** Found by a model that tested the clients; 0.4.0 has it too. `INSERT INTO audit SELECT data FROM pg_logical_slot_get_changes(...)` on a node of another region than `audit` got `40001` after the slot had advanced.

**Cause.** The function forbade a second attempt when it ran, but the statement had been planned as forwardable. Its first remote lock then asked for that attempt.

**Fix.** The signatures of the slot functions and of `pg_export_snapshot` declare the effect `irreversible`. It rules out forwarding, assumed absence of keys and reads at the commit.
As in PostgreSQL, a slot stays advanced if the statement fails for another reason.

**Test.** `TestChangesOfASlotCanBeInsertedInAnotherRegion`.

**Within a stable function** the plan does not show that effect, and the changes were still lost. So a function that obtains the client's session, or whose notices reach the client,
also keeps its statement at the gateway when it runs (`TestStableFunctionWithALastingEffectStaysAtItsGateway`).
