package compatibility

import (
	"archive/zip"
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// 16e7a3ae wrote the fixture with direct_commit = on, which is also stored as a setting of the database. Transaction n
// inserted order n in us-east and lowered stock n in us-west from 10 to 9. No outcome had reached us-west when both nodes
// were killed. 1 was acknowledged and 2 was open, each with a dependent attempt. 3 was acknowledged after two prepares.
func TestDirectCommitsOfRelease030AreResolved(t *testing.T) {
	fixture, err := zip.OpenReader("testdata/pending/direct-commits.zip")
	testutil.RequireNoError(t, err)
	defer fixture.Close()
	synctest.Test(t, func(t *testing.T) {
		connection := openDirectories(t, &fixture.Reader).Connect(2)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(available ORDER BY id) = '{9,10,9}' FROM stock")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(id ORDER BY id) = '{0,1,3}' FROM orders")
		servertest.Execute(t, connection, "UPDATE stock SET available = 0")
		_, err := connection.Exec(t.Context(), "SET direct_commit = on")
		testutil.ExpectError(t, err, "42704")
	})
}
