# A cascade fires the statement triggers of partitions

**Open.** **Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it shows.** `ON DELETE CASCADE` into a partitioned table fires its statement triggers, and those of a partition too. PostgreSQL fires only the former, so an audit table gets a further row.

**Cause.** The action runs on each partition. No fix was tried.

**Test.** [An expected failure](../../test/knownissues/partition_trigger_test.go).
