package compatibility

import (
	"archive/zip"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// 16e7a3ae wrote the fixture. When its nodes were killed, a restore had loaded 200 entries, a dropped table had 10, and
// the change below had built 512 for the 600 rows of t.
func TestUnfinishedWorkOfRelease030IsCleanedUp(t *testing.T) {
	fixture, err := zip.OpenReader("testdata/pending/cleanup-rows.zip")
	testutil.RequireNoError(t, err)
	defer fixture.Close()
	synctest.Test(t, func(t *testing.T) {
		cluster := openDirectories(t, &fixture.Reader)
		for _, expectedCount := range []int{200 + 10 + 512 + 600, 600} {
			time.Sleep(45 * time.Second)
			if entryCount := cluster.CountStoredRows(1, clusterid.GlobalGroup+1); entryCount != expectedCount {
				t.Errorf("the store has %d entries, expected %d", entryCount, expectedCount)
			}
		}
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "SET lock_timeout = '1s'")
		servertest.Execute(t, connection, "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid() UNIQUE")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(DISTINCT token) = 600 AND to_regclass('restored') IS NULL FROM t")
	})
}
