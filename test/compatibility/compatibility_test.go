// Package compatibility checks that this build opens the data directories and the backup that each
// release wrote. A release adds its fixture, and never changes an earlier one:
//
//	go test ./test/compatibility -write VERSION
package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

var versionToWrite = flag.String("write", "", "write testdata/`VERSION`.zip before testing")

var clusterOptions = servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1}

// backupName is the single-file backup's entry in a fixture. The data directories are under HOST/PATH.
const backupName = "cluster.backup"

// loggedChanges run after the last flush of the store, so the data directories have them in the log only.
var loggedChanges = []string{
	"UPDATE stock SET available = available - 1 WHERE region = 'us-east' AND sku = 1",
	"INSERT INTO notes VALUES ('logged'); DELETE FROM notes WHERE body = 'deleted'; UPDATE products SET price = 13.75",
	loggedVersion6Changes,
}

var expectedTrueQueries = []string{
	`SELECT concat_ws('|', sku, price, tags, details, added, token, weight, warranty) =
		'1|13.75|{a,NULL}|{"b": [1]}|2024-02-29 12:00:00+00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|0.25|1 year' FROM products WHERE name = 'café'`,
	"SELECT sku = 1 FROM products WHERE price = 13.75 AND added = '2024-02-29 12:00+00'",
	"SELECT units = 29 AND has_table_privilege('clerk', 'totals', 'SELECT') FROM totals",
	"SELECT array_agg(body ORDER BY body) = '{logged,stored}' FROM notes",
	"INSERT INTO products (name) VALUES ('new') RETURNING sku > 1",
	"UPDATE stock SET available = available + 1 WHERE region = 'us-west' AND sku = 1 RETURNING available = 21",
}

// expectedTrueObjectQueries check the objects that fixtures have from 0.4.0 on.
var expectedTrueObjectQueries = []string{
	"SELECT (writer).city = 'Leeds' AND stars = 4 FROM reviews WHERE terms @@ to_tsquery('english', 'handle')",
	"SELECT id = 1 FROM reviews WHERE body LIKE '%turd%'",
	`SELECT id = 1 FROM reviews WHERE details @> '{"verified": true}'`,
	"INSERT INTO reviews (id, stars, body) VALUES (2, 1, 'Leaking') RETURNING terms = 'leak:1'::tsvector",
	"SELECT count_reviews(3) = 1",
	"SELECT (SELECT day FROM early_visits) = 3 AND sum(day) = 33 FROM visits",
	"SELECT reloptions::text LIKE '%30 days%' AND EXISTS (SELECT FROM carts) FROM pg_class WHERE relname = 'carts'",
	"SELECT tablename = 'products' FROM pg_publication_tables WHERE pubname = 'catalog'",
}

// expectedSlotQuery checks the replication slot, which only the data directories have.
const expectedSlotQuery = `SELECT count(*) = 1 FROM pg_logical_slot_peek_changes('changes', NULL, NULL)
	WHERE data LIKE 'table public.notes: INSERT:%logged%'`

func TestFixtureOfEveryReleaseIsReadable(t *testing.T) {
	if *versionToWrite != "" {
		synctest.Test(t, writeFixture)
	}
	paths, _ := filepath.Glob("testdata/*.zip") // The pattern is valid.
	hasVersion := map[clusterversion.Version]bool{}
	for _, path := range paths {
		fixture, err := zip.OpenReader(path)
		testutil.RequireNoError(t, err)
		defer fixture.Close()
		version := readFormatVersion(t, &fixture.Reader)
		hasVersion[version] = true
		loaders := map[string]func(*testing.T, *zip.Reader) *servertest.Cluster{"directories": openDirectories, "backup": restoreBackup}
		queries := expectedTrueQueries
		if hasLocations(&fixture.Reader) {
			loaders["backup directory"], loaders["archive"] = restoreBackupDirectory, restoreArchive
			queries = slices.Concat(queries, expectedTrueObjectQueries)
		}
		for name, load := range loaders {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := load(t, &fixture.Reader)
					checkContents(t, cluster, queries)
					if version >= clusterversion.Version6 {
						checkVersion6Contents(t, cluster)
					}
				})
			})
		}
	}
	for version := clusterversion.Version(1); version <= clusterversion.Version6; version++ {
		if !hasVersion[version] {
			t.Errorf("testdata has no fixture of format version %d", version)
		}
	}
	if t.Failed() {
		t.Log("a stored format has changed; if VERSION is not released yet, run: go test ./test/compatibility -write VERSION")
	}
}

func checkContents(t *testing.T, cluster *servertest.Cluster, queries []string) {
	connection := cluster.Connect(2)
	for _, query := range queries {
		servertest.WaitUntilTrue(t, connection, 0, query)
	}
	servertest.WaitUntilTrue(t, connection, 10*time.Second,
		"SELECT array_agg(enforced_losses) = '{0,1}' AND sum(unexported_group_count) = 0 FROM regionsql.regions")
	clerk, err := cluster.TryConnectAs(t.Context(), 1, "clerk", "till")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, clerk.Close(t.Context()))
}

func openDirectories(t *testing.T, fixture *zip.Reader) *servertest.Cluster {
	time.Sleep(time.Hour) // Virtual time starts at the same instant as it did for the fixture.
	cluster := servertest.StartUninitialized(t, clusterOptions)
	for _, id := range cluster.ListNodes() {
		disk := vfs.NewCrashableMem()
		for _, file := range fixture.File {
			if name, isOnDisk := strings.CutPrefix(file.Name, servertest.GetHost(id)+"/"); isOnDisk {
				data, err := fs.ReadFile(fixture, file.Name)
				testutil.RequireNoError(t, err)
				servertest.WriteFile(t, disk, name, data)
			}
		}
		cluster.ReplaceDisk(id, disk)
	}
	cluster.Restart(cluster.ListNodes()...)
	cluster.WaitUntilReady(cluster.ListNodes()...)
	if hasLocations(fixture) {
		servertest.WaitUntilTrue(t, cluster.Connect(2), 0, expectedSlotQuery)
	}
	if readFormatVersion(t, fixture) >= clusterversion.Version6 {
		checkVersion6Slots(t, cluster.Connect(2))
	}
	return cluster
}

func restoreBackup(t *testing.T, fixture *zip.Reader) *servertest.Cluster {
	cluster := servertest.Start(t, clusterOptions)
	data, err := fs.ReadFile(fixture, backupName)
	testutil.RequireNoError(t, err)
	restoreStream(t, cluster, data)
	return cluster
}

func restoreStream(t *testing.T, cluster *servertest.Cluster, data []byte) {
	service := backup.Service{Store: cluster.GetStore(1), Jobs: cluster.GetServer(1).Jobs(), Catalogs: new(schema.Cache)}
	_, err := service.RestoreStream(t.Context(), bytes.NewReader(data), func(line string) { t.Error(line) })
	testutil.RequireNoError(t, err)
}

func writeFixture(t *testing.T) {
	cluster := servertest.Start(t, clusterOptions)
	connection := cluster.Connect(1)
	setup, err := os.ReadFile("testdata/setup.sql")
	testutil.RequireNoError(t, err)
	servertest.Execute(t, connection, string(setup))
	servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
	setUpVersion6State(t, cluster)
	locationRoot := t.TempDir()
	sendRequest(t, connection, &jobspb.BackupRequest{
		Action: jobspb.BackupRequest_START_ARCHIVE, Location: newLocation(locationRoot, archiveDirectory),
		ArchiveSettings: &jobspb.ArchiveSettings{RetentionNanoseconds: int64(time.Hour), BaseIntervalNanoseconds: int64(time.Hour)},
	})
	time.Sleep(10 * time.Second) // Rows reach the store when they are folded.
	for _, id := range cluster.ListNodes() {
		testutil.RequireNoError(t, cluster.GetServer(id).Placement().Host.Engine.Flush())
	}
	for _, statements := range loggedChanges {
		servertest.Execute(t, connection, statements)
	}

	var data bytes.Buffer
	fixture := zip.NewWriter(&data)
	entry, err := fixture.Create(backupName)
	testutil.RequireNoError(t, err)
	_, err = connection.PgConn().CopyTo(t.Context(), entry, "COPY regionsql.backup TO STDOUT")
	testutil.RequireNoError(t, err)
	sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_BACKUP, Location: newLocation(locationRoot, backupDirectory)})
	sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_STOP_ARCHIVE})
	testutil.RequireNoError(t, fixture.AddFS(os.DirFS(locationRoot)))
	cluster.Kill(cluster.ListNodes()...)
	for _, id := range cluster.ListNodes() {
		addFiles(t, fixture, servertest.GetHost(id), cluster.CopyDisk(id), servertest.DataDirectory)
	}
	testutil.RequireNoError(t, errors.Join(fixture.Close(), os.WriteFile("testdata/"+*versionToWrite+".zip", data.Bytes(), 0o644)))
}

// addFiles adds the file name of host's disk, or all files under the directory name.
func addFiles(t *testing.T, fixture *zip.Writer, host string, disk vfs.FS, name string) {
	info, err := disk.Stat(name)
	testutil.RequireNoError(t, err)
	if info.IsDir() {
		children, err := disk.List(name)
		testutil.RequireNoError(t, err)
		for _, child := range children {
			addFiles(t, fixture, host, disk, path.Join(name, child))
		}
		return
	}
	file, openErr := disk.Open(name)
	entry, createErr := fixture.Create(path.Join(host, name))
	testutil.RequireNoError(t, errors.Join(openErr, createErr))
	_, err = io.Copy(entry, file)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
}
