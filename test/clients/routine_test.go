//go:build external

package clients

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
)

func TestDumpKeepsRoutinesTriggersAndPartitions(t *testing.T) {
	useDatabase := func(d database) string {
		return d.runPsql("--command", `\d customers`, "--command", `\d payments`, "--command", `\d first_payments`, "--command", `\sf audit.add_note`,
			"--command", "INSERT INTO customers VALUES (2); INSERT INTO payments VALUES (2, '2024-06-01', 2, 200)",
			"--command", "SELECT note FROM audit.changes ORDER BY id", "--command", "SELECT tableoid::regclass, * FROM payments ORDER BY id",
			"--command", "CALL add_customer(1); CALL keep_customer(1); SELECT list_notes()",
			"--command", "CALL clear_changes(1)", "--command", "SELECT obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgname = 'late'")
	}
	var expected string
	for _, source := range []struct{ name, serverURL string }{{"postgres", postgresURL}, {"cluster", clusterURL}} {
		original, path := createDatabase(t, source.serverURL, "routines"), filepath.Join(t.TempDir(), "dump.sql")
		original.runScript("routines.sql")
		original.runProgram("pg_dump", "--file", path)
		if expected == "" {
			expected = useDatabase(original)
		}
		for _, serverURL := range []string{postgresURL, clusterURL} {
			restored := createDatabase(t, serverURL, "routines_from_"+source.name)
			restored.runPsql("--file", path)
			requireEqualOutput(t, expected, useDatabase(restored))
		}
	}
}

var applicationNames = flag.String("applications", "graphile_worker,pg_boss,mikro_orm,ent",
	"applications of TestApplications; dbos and river have long migrations")

// Each application installs its schema, and does its main task.
func TestApplications(t *testing.T) {
	for name := range strings.SplitSeq(*applicationNames, ",") {
		t.Run(name, func(t *testing.T) {
			compareServers(t, name, func(d database) string {
				if name == "river" || name == "ent" {
					return d.runGoClient(name)
				}
				return d.runProgram("node", getTestdataPath(t, "node/"+name+"_job.mjs"))
			})
		})
	}
}
