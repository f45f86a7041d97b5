//go:build knownissues

package knownissues

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func startArchive(t *testing.T, connection *pgx.Conn, directory string) {
	t.Helper()
	request, err := proto.Marshal(&jobspb.BackupRequest{
		Action: jobspb.BackupRequest_START_ARCHIVE, Location: &jobspb.Location{Url: "file://" + directory},
		ArchiveSettings: &jobspb.ArchiveSettings{RetentionNanoseconds: int64(time.Hour), BaseIntervalNanoseconds: int64(time.Hour)},
	})
	testutil.RequireNoError(t, err)
	_, err = servertest.CopyIn(t.Context(), connection.PgConn(), bytes.NewReader(request), "COPY regionsql.backup_request FROM STDIN")
	testutil.RequireNoError(t, err)
}

// The header of the status page is green unless regionsql.problems has a row.
func TestFailingArchiveStillGivesNoProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		directory := filepath.Join(t.TempDir(), "archive")
		servertest.Execute(t, connection, "CREATE TABLE notes (id int)")
		startArchive(t, connection, directory)
		time.Sleep(30 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT last_error IS NULL FROM regionsql.jobs WHERE kind = 'archive'")
		synctest.Wait() // No write of the archive may create the directory again between the next two calls.
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.WriteFile(directory, nil, 0o600))
		servertest.Execute(t, connection, "INSERT INTO notes VALUES (1)")
		time.Sleep(2 * time.Minute)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT last_error IS NOT NULL FROM regionsql.jobs WHERE kind = 'archive'")
		if problems := servertest.QueryValue[[]string](t, connection, "SELECT array_agg(kind) FROM regionsql.problems"); len(problems) != 0 {
			t.Errorf("got the problems %v, expected none; %s", problems, removalHint)
		}
	})
}
