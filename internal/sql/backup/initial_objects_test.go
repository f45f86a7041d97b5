package backup_test

import (
	"testing"

	"regionsql/internal/server/servertest"
)

func TestRestoreRemovesTheInitialObjectsThatTheBackupLacks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, source, "DROP DATABASE postgres")
		servertest.Execute(t, source, "DROP SCHEMA public; CREATE SCHEMA public; CREATE TABLE notes (id int)")
		connection := servertest.Start(t, singleNode).Connect(1)
		restoreBackup(t, connection, takeBackup(t, source))
		expectTrue(t, connection,
			"SELECT count(*) = 1 FROM pg_namespace WHERE nspname = 'public'",
			"SELECT count(*) = 0 FROM pg_database WHERE datname = 'postgres'",
			"SELECT count(*) = 0 FROM notes")
	})
}
