//go:build external

package clients

import "testing"

func TestDumpKeepsUnloggedTables(t *testing.T) {
	t.Parallel()
	source, target := createDatabase(t, clusterURL, "unlogged_source"), createDatabase(t, clusterURL, "unlogged_target")
	source.runCommand("CREATE UNLOGGED TABLE scratch (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n serial)")
	target.runCommand(source.runProgram("sh", "-c", `pg_dump --schema-only | grep -v '^\\'`))
	requireEqualOutput(t, "4|t", target.runCommand("SELECT count(*), bool_and(relpersistence = 'u') FROM pg_class WHERE relname LIKE 'scratch%'"))
}
