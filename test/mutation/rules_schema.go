package main

const (
	schemaConflictTest = "TestSchemaChangeConflictsOnlyWithItsUsers"
	schemaAdoptionTest = "TestTransactionAdoptsTheSchemaOfItsNewSnapshot"
	rewriteTest        = "TestRewriteFindsDuplicatesInOtherRegions"
	schemaUsageFile    = "sql/schema/usage.go"
)

var schemaConflictMutations = []mutation{
	{"server", schemaConflictTest, "kv/txn/schema_read.go", "replaced.Timestamp", "t.gateway.host.Clock.Now()"},
	{"server", "TestOpenSchemaChangeFailsIfAnotherChangesItsResult", "sql/ddl/pending.go",
		" || !repeated.hasSameEffect(original)", ""},
	{"server", "TestOpenSchemaChangeBlocksNoUnrelatedOne", "sql/schema/lock.go",
		"OID(reservedEnd))", "OID(0*reservedEnd))"},
	{"server", "TestS9ChecksUsedSchemaRows", "kv/txn/commit.go", "= repeated.GlobalReads", "= nil"},
	{"server", schemaConflictTest, "kv/txn/commit.go", ", GlobalReads: t.reads.listGlobalReads()", ""},
	{"server", schemaAdoptionTest, "kv/txn/schema_read.go", "t.reads.hasSchema = false", ""},
	{"server", schemaAdoptionTest, "kv/txn/snapshot.go", "isNarrowed && !t.isCommitting", "false"},
	{"server", schemaConflictTest, "sql/sqltxn/table_lock.go", "t.Schema.RecordUse(schema.OID(lock.Key))", "_ = lock"},
	{"server", schemaConflictTest, "sql/sqltxn/sequence_functions.go", "q.txn.Schema.used.Add(oid)", ""},
	{"server", schemaConflictTest, "sql/sqltxn/schema.go", "s.used.AddResolver(&s.Resolver)", ""},
	{"server", schemaConflictTest, "sql/pgcatalog/snapshot.go", "s.RecordUse(0)", ""},
	{"server", schemaConflictTest, "sql/pgcatalog/names.go", "s.RecordUse(oid)", ""},
	{"server", schemaConflictTest, schemaUsageFile, "parents = append(parents, key.Parent)", ""},
	{"server", schemaConflictTest, schemaUsageFile, "shadowing = append(shadowing, namespace)", ""},
	{"server", schemaConflictTest, schemaUsageFile, "; IsStandaloneType(original) {", "; false {"},
	{"server", schemaConflictTest, schemaUsageFile, "pending = append(pending, descriptor.Owner)", ""},
	{"server", schemaConflictTest, schemaUsageFile, "pending = append(pending, descriptor.Namespace)", ""},
	{"server", schemaConflictTest, schemaUsageFile, "pending = append(pending, c.ListMemberships(oid, false)...)", ""},
	{"server", "TestFailedStatementDependsOnTheWholeSchema", "sql/transaction.go", "err = s.txn.Schema.RecordFailedUse(err)", ""},
	{"server", "TestCopyOutlastsUnrelatedSchemaChanges", "sql/sqltxn/schema_use.go", "check.listedKeyCount = len(keys)", ""},
	{"server", rewriteTest, "sql/dml/rebuild.go", `change.Conversions[column.Column] != "" || `, ""},
	{"server", rewriteTest, "sql/dml/rebuild.go", "len(change.Conversions) == 0", "true"},
	{"server", rewriteTest, "sql/dml/rebuild.go", "enforced.Unique && ", ""},
	{"server", rewriteTest, "sql/dml/rebuild.go", "enforced.NullsNotDistinct || !index.NullsNotDistinct", "true"},
	{"kv/txn", "TestS7FailedSnapshotMoveKeepsEarlierReads", "kv/txn/read.go",
		"t.statement.firstRead + offsetInStatement", "earlierReadCount + 0*offsetInStatement"},
}
