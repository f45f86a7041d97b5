package backup_test

import (
	"testing"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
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

func TestSessionOfADroppedRoleDoesNotBecomeARestoredOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, singleNode, "CREATE USER administrator SUPERUSER PASSWORD 'same'")
		cluster := servertest.Start(t, singleNode)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE USER monitoring PASSWORD 'same'")
		old, err := cluster.TryConnectAs(t.Context(), 1, "monitoring", "same")
		testutil.RequireNoError(t, err)
		defer old.Close(t.Context())
		servertest.Execute(t, connection, "DROP USER monitoring")
		restoreBackup(t, connection, data)
		_, err = old.Exec(t.Context(), "SELECT * FROM pg_authid")
		testutil.ExpectError(t, err, "28P01")
	})
}
