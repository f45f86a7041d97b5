# `finalize` rolls back some online schema changes

**Open.** Found by a model testing the operator's tools across the upgrade.

**How it shows.** Fourteen online changes were paused on 0.4.0, and resumed after `finalize`. Four were rolled back with `55006`: two conversions of a primary key, and a check and a default with a `regtype` literal.
No row was lost. Without `finalize`, all fourteen succeeded, also after a return to 0.4.0.

**Cause.** A job repeats its statement before it publishes the change, and requires the same descriptor. Under cluster version 6, that has the previous encoding of the key, or the OID in the literal.

**Considered, not built.** The repetition could use the version of the first run. It would then omit the encoding that a sharded slot needs after `finalize`, which trades an error for a key in two shards.

**Remedy.** Let schema changes end before `finalize`, or repeat them.

**Test.** `TestFinalizeStillRollsBackTheConversionOfAPrimaryKey` is an expected failure.
