# A subscription that was restored into its own cluster could be enabled

**Found by** a model that read the restore, and then tested real processes.

**Symptom.** After a restore into the emptied source cluster, `ALTER SUBSCRIPTION ... ENABLE` succeeded. The subscription copied its table again over the
restored rows, and failed with `23505`. From reading, a table without a key would get each row twice, and `DROP SUBSCRIPTION` would drop the slot of that name.

**Cause.** A subscription counted as restored only if it named another cluster. Its progress had been deleted with the original.

**Fix.** A restore clears the cluster's identifier in each subscription.

**Test.** `TestSubscriptionThatIsRestoredIntoTheEmptiedSourceCannotBeEnabled`.

**Wrong guess.** The subscription was expected to skip the changes since the backup.
