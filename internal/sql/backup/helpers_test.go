package backup_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

var (
	singleNode   = servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}
	threeNodes   = servertest.Options{Regions: []string{"us-east"}}
	twoRegions   = servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1}
	threeRegions = servertest.Options{NodesPerRegion: 1}
)

// createItems makes a backup of three batches, one for each index.
const createItems = `CREATE TABLE items (id int PRIMARY KEY, name text UNIQUE); CREATE INDEX ON items (name DESC);
	INSERT INTO items SELECT i, md5(i::text) FROM generate_series(1, 3000) i`

func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func takeBackup(t *testing.T, connection *pgx.Conn) []byte {
	t.Helper()
	var data bytes.Buffer
	if _, err := connection.PgConn().CopyTo(t.Context(), &data, "COPY regionsql.backup TO STDOUT"); err != nil {
		t.Fatal(err)
	}
	return data.Bytes()
}

func createBackup(t *testing.T, options servertest.Options, statements string) []byte {
	t.Helper()
	cluster := servertest.Start(t, options)
	defer cluster.Kill(cluster.ListNodes()...)
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, statements)
	return takeBackup(t, connection)
}

type writerFunc func([]byte) error

func (write writerFunc) Write(data []byte) (int, error) { return len(data), write(data) }

func readSnapshot(t *testing.T, store kv.Store, read func(kv.Txn, *schema.Catalog) error) {
	t.Helper()
	txn := store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	txn.BeginStatement(kv.StatementOptions{})
	fixErr := txn.RequireSnapshot(t.Context(), kv.FixedSnapshot)
	catalog, err := new(schema.Cache).GetCatalog(t.Context(), txn)
	if err = errors.Join(fixErr, err); err == nil {
		err = read(txn, catalog)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// takeSlowBackup calls pause after each frame. A slow client would not delay the server, because the
// in-memory network has no flow control.
func takeSlowBackup(t *testing.T, store kv.Store, pause func()) (data []byte) {
	t.Helper()
	readSnapshot(t, store, func(txn kv.Txn, catalog *schema.Catalog) error {
		service := backup.Service{Store: store, Sequences: table.NewSequences(store, new(schema.Cache))}
		defer service.Sequences.Close()
		manifest, err := service.PrepareExport(t.Context(), txn, catalog, nil)
		if err != nil {
			return err
		}
		return backup.Export(t.Context(), txn, manifest, writerFunc(func(frame []byte) error {
			data = append(data, frame...)
			pause()
			return nil
		}))
	})
	return data
}

func tryRestore(t *testing.T, connection *pgx.Conn, input io.Reader) error {
	return tryCopy(t, connection, "regionsql.backup", input)
}

func tryCopy(t *testing.T, connection *pgx.Conn, relation string, input io.Reader) error {
	_, err := servertest.CopyIn(t.Context(), connection.PgConn(), input, "COPY "+relation+" FROM STDIN")
	return err
}

func restoreBackup(t *testing.T, connection *pgx.Conn, data []byte) {
	t.Helper()
	if err := tryRestore(t, connection, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
}

func expectTrue(t *testing.T, connection *pgx.Conn, queries ...string) {
	t.Helper()
	for _, query := range queries {
		servertest.WaitUntilTrue(t, connection, 0, query)
	}
}

// hookReader is an empty reader that calls itself when it is read.
type hookReader func()

func (hook hookReader) Read([]byte) (int, error) {
	hook()
	return 0, io.EOF
}

// insertHook returns a reader of data that calls hook after three quarters of it.
func insertHook(data []byte, hook func()) io.Reader {
	offset := len(data) * 3 / 4
	return io.MultiReader(bytes.NewReader(data[:offset]), hookReader(hook), bytes.NewReader(data[offset:]))
}

func readTable(t *testing.T, cluster *servertest.Cluster, name string) (relation *schema.Table) {
	readSnapshot(t, cluster.GetStore(1), func(_ kv.Txn, catalog *schema.Catalog) error {
		relation = catalog.FindTable(schema.PublicNamespaceOID, name)
		return nil
	})
	return relation
}
