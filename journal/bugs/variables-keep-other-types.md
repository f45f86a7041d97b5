# A variable had the type of another session, or an outdated one

Found by two models that tested 0.4.0. `%ROWTYPE` resolved to another session's temporary table in 82 of 200 calls, and rounded a total.
After `ALTER TYPE` within a routine, a variable's fax number was stored as the phone number.

**Cause.** Activations are pooled, and their cache of types had its own list of what a name depends on. A record holds its fields by position.

**Fix.** The cache's key is `executor.Scope`, which contains the key of plans. After a nested schema change or a commit, variables are converted to the current
versions of their types: fields by their IDs, and an enum's labels by their text.

**Test.** `TestDeclaredTypeIgnoresTheTemporaryTableOfAnotherSession` and `altered_types.sql`.
