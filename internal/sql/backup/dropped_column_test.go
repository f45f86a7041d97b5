package backup_test

import (
	"bytes"
	"testing"

	"regionsql/internal/server/servertest"
)

func TestBackupOmitsTheValuesOfDroppedColumns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		// The values have no repetition, so compression leaves them as they are.
		data := createBackup(t, singleNode,
			`CREATE TABLE people (id int PRIMARY KEY, name text, secret text, city text);
			INSERT INTO people VALUES (1, 'Kept-Name', 'Zq7xW3vP', 'Oslo'); ALTER TABLE people DROP secret`)
		if !bytes.Contains(data, []byte("Kept-Name")) || bytes.Contains(data, []byte("Zq7xW3vP")) {
			t.Errorf("the backup is %q, expected the name but not the secret", data)
		}
		connection := servertest.Start(t, singleNode).Connect(1)
		restoreBackup(t, connection, data)
		expectTrue(t, connection, "SELECT people::text = '(1,Kept-Name,Oslo)' FROM people")
	})
}
