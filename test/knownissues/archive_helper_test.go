//go:build knownissues

package knownissues

import (
	"bytes"
	"testing"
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
