package backup_test

import (
	"testing"

	"regionsql/internal/server/servertest"
)

func TestBackupOmitsTemporaryTables(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, twoRegions, "CREATE TEMP TABLE scratch (id serial); INSERT INTO scratch DEFAULT VALUES; CREATE TABLE kept AS TABLE scratch")
		target := servertest.Start(t, twoRegions).Connect(1)
		restoreBackup(t, target, data)
		expectTrue(t, target, "SELECT array_agg(relname::text) = '{kept}' FROM pg_class WHERE oid >= 16384",
			"SELECT count(*) = 0 FROM pg_namespace WHERE nspname LIKE 'pg_temp%'", "SELECT id = 1 FROM kept")
	})
}

func TestBackupKeepsARegtypeLiteralOfATemporaryTableAsANumber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, twoRegions, "CREATE TEMP TABLE scratch (id int); CREATE VIEW named AS SELECT 'scratch'::regtype AS type")
		target := servertest.Start(t, twoRegions).Connect(1)
		restoreBackup(t, target, data)
		expectTrue(t, target, "SELECT type::text = type::oid::text FROM named")
	})
}
