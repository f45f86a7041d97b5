package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/testutil"
)

// From 0.4.0 on, a fixture has these directories of an encrypted backup and of an archive.
const (
	backupDirectory  = "backup"
	archiveDirectory = "archive"
)

func hasLocations(fixture *zip.Reader) bool {
	_, err := fs.Stat(fixture, backupDirectory)
	return err == nil
}

func newLocation(root, name string) *jobspb.Location {
	return &jobspb.Location{Url: "file://" + filepath.Join(root, name), EncryptionKey: bytes.Repeat([]byte("k"), backup.EncryptionKeyBytes)}
}

func sendRequest(t *testing.T, connection *pgx.Conn, request *jobspb.BackupRequest) {
	t.Helper()
	encoded, encodingErr := proto.Marshal(request)
	_, err := servertest.CopyIn(t.Context(), connection.PgConn(), bytes.NewReader(encoded), "COPY regionsql.backup_request FROM STDIN")
	testutil.RequireNoError(t, errors.Join(encodingErr, err))
}

func restoreBackupDirectory(t *testing.T, fixture *zip.Reader) *servertest.Cluster {
	return restoreLocation(t, fixture, backupDirectory, 0)
}

func restoreArchive(t *testing.T, fixture *zip.Reader) *servertest.Cluster {
	return restoreLocation(t, fixture, archiveDirectory, hlc.MaxTimestamp)
}

func restoreLocation(t *testing.T, fixture *zip.Reader, name string, asOf hlc.Timestamp) *servertest.Cluster {
	root := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(root, fixture))
	cluster := servertest.Start(t, clusterOptions)
	sendRequest(t, cluster.Connect(1), &jobspb.BackupRequest{Action: jobspb.BackupRequest_RESTORE, Location: newLocation(root, name), AsOf: int64(asOf)})
	return cluster
}
