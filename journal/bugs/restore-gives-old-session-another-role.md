# A restore gave an old session another role

**Symptom.** Found by a model testing the operator's tools. The session of a role that was dropped before a restore became the backup's superuser.

**Cause.** A restore keeps the backup's OIDs, which the cluster may have used, and a session knows its role by OID.

**Fix.** A restore gives each role but `root` a random `RestoreID`, and a session ends if that of its login role changes. A database with sessions
cannot be dropped, so those need nothing.

**Test.** `TestSessionOfADroppedRoleDoesNotBecomeARestoredOne`.
