package main

const (
	schemaConflictTest = "TestSchemaChangeConflictsOnlyWithItsUsers"
	schemaAdoptionTest = "TestTransactionAdoptsTheSchemaOfItsNewSnapshot"
	rewriteTest        = "TestRewriteFindsDuplicatesInOtherRegions"
	schemaUsageFile    = "sql/schema/usage.go"
)

var schemaConflictMutations = []mutation{
	{integrationPackage, schemaConflictTest, "kv/txn/schema_read.go", "replaced.Timestamp", "t.gateway.host.Clock.Now()"},
	{integrationPackage, "TestOpenSchemaChangeFailsIfAnotherChangesItsResult", "sql/ddl/pending.go",
		" || !repeated.hasSameEffect(original)", ""},
	{integrationPackage, "TestOpenSchemaChangeBlocksNoUnrelatedOne", "sql/schema/lock.go",
		"OID(reservedEnd))", "OID(0*reservedEnd))"},
	{integrationPackage, "TestS9ChecksUsedSchemaRows", "kv/txn/commit.go", "= repeated.GlobalReads", "= nil"},
	{integrationPackage, schemaConflictTest, "kv/txn/commit.go", ", GlobalReads: t.reads.listGlobalReads()", ""},
	{integrationPackage, schemaAdoptionTest, "kv/txn/schema_read.go", "t.reads.hasSchema = false", ""},
	{integrationPackage, schemaAdoptionTest, "kv/txn/snapshot.go", "isNarrowed && !t.isCommitting", "false"},
	{integrationPackage, schemaConflictTest, "sql/sqltxn/table_lock.go", "t.Schema.RecordUse(schema.OID(lock.Key))", "_ = lock"},
	{integrationPackage, schemaConflictTest, "sql/sqltxn/sequence_functions.go", "q.txn.Schema.used.Add(oid)", ""},
	{integrationPackage, schemaConflictTest, "sql/sqltxn/schema.go", "s.used.AddResolver(&s.Resolver)", ""},
	{integrationPackage, schemaConflictTest, "sql/pgcatalog/snapshot.go", "s.RecordUse(0)", ""},
	{integrationPackage, schemaConflictTest, "sql/pgcatalog/names.go", "s.RecordUse(oid)", ""},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "parents = append(parents, key.Parent)", ""},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "shadowing = append(shadowing, namespace)", ""},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "; IsStandaloneType(original) {", "; false {"},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "pending = append(pending, descriptor.Owner)", ""},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "pending = append(pending, descriptor.Namespace)", ""},
	{integrationPackage, schemaConflictTest, schemaUsageFile, "pending = append(pending, c.ListMemberships(oid, false)...)", ""},
	{integrationPackage, "TestFailedStatementDependsOnTheWholeSchema", "sql/transaction.go", "err = s.txn.Schema.RecordFailedUse(err)", ""},
	{integrationPackage, "TestCopyOutlastsUnrelatedSchemaChanges", "sql/sqltxn/schema_use.go", "check.listedKeyCount = len(keys)", ""},
	{integrationPackage, rewriteTest, "sql/dml/rebuild.go", `change.Conversions[column.Column] != "" || `, ""},
	{integrationPackage, rewriteTest, "sql/dml/rebuild.go", "len(change.Conversions) == 0", "true"},
	{integrationPackage, rewriteTest, "sql/dml/rebuild.go", "enforced.Unique && ", ""},
	{integrationPackage, rewriteTest, "sql/dml/rebuild.go", "enforced.NullsNotDistinct || !index.NullsNotDistinct", "true"},
	{"kv/txn", "TestS7FailedSnapshotMoveKeepsEarlierReads", "kv/txn/read.go",
		"t.statement.firstRead + offsetInStatement", "earlierReadCount + 0*offsetInStatement"},
}
