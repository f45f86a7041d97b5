package compatibility

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/testutil"
)

// releaseOIDs holds the OIDs that each release gave to pg_settings and pg_backend_pid.
var releaseOIDs = map[string][2]int{"0.1.0": {12086, 7337}, "0.2.0": {12086, 7347}, "e00228e": {12104, 7357}}

func checkOIDs(t *testing.T, cluster *servertest.Cluster, release string) {
	t.Helper()
	servertest.WaitUntilTrue(t, cluster.Connect(2), 0, fmt.Sprintf(`SELECT
		%[1]d::regclass::text = 'pg_settings' AND 'pg_settings'::regclass::oid = %[1]d
		AND %[2]d::regproc::text = 'pg_backend_pid' AND 'pg_backend_pid'::regproc::oid = %[2]d
		AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = %[1]d AND attname = 'setting')
		AND (SELECT bool_and(oid::regproc::text = proname) AND count(DISTINCT oid) = count(*) FROM pg_proc)
		AND (SELECT bool_and(oid::regclass::text = relname) FROM pg_class WHERE relnamespace = 11)`,
		releaseOIDs[release][0], releaseOIDs[release][1]))
}

// copyByBackup restores the stored catalog of source, from a backup that names release as its writer.
func copyByBackup(t *testing.T, source *servertest.Cluster, release string) *servertest.Cluster {
	var data bytes.Buffer
	txn := source.GetStore(1).NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	txn.BeginStatement(kv.StatementOptions{})
	testutil.RequireNoError(t, txn.RequireSnapshot(t.Context(), kv.FixedSnapshot))
	catalog, err := new(schema.Cache).GetCatalog(t.Context(), txn)
	testutil.RequireNoError(t, err)
	service := backup.Service{Store: source.GetStore(1), Version: release, Sequences: table.NewSequences(source.GetStore(1), new(schema.Cache))}
	defer service.Sequences.Close()
	manifest, err := service.PrepareExport(t.Context(), txn, catalog, nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, backup.Export(t.Context(), txn, manifest, &data))
	txn.Rollback()
	source.Kill(source.ListNodes()...)
	target := servertest.Start(t, clusterOptions)
	restoreStream(t, target, data.Bytes())
	return target
}

func TestUpgradeKeepsBuiltInOIDs(t *testing.T) {
	for release := range releaseOIDs {
		fixture, err := zip.OpenReader("testdata/" + release + ".zip")
		testutil.RequireNoError(t, err)
		defer fixture.Close()
		synctest.Test(t, func(t *testing.T) {
			cluster := openDirectories(t, &fixture.Reader)
			checkOIDs(t, cluster, release)
			time.Sleep(10 * time.Second) // The nodes record the numbering in the background.
			checkOIDs(t, copyByBackup(t, cluster, ""), release)
		})
	}
}

func TestRestoreKeepsBuiltInOIDs(t *testing.T) {
	for release := range releaseOIDs {
		synctest.Test(t, func(t *testing.T) {
			checkOIDs(t, copyByBackup(t, servertest.Start(t, clusterOptions), release), release)
		})
	}
}

// A node that missed the previous upgrade records its own numbering if the catalog has none.
func TestUpgradeRecordsFixedNumbering(t *testing.T) {
	fixture, err := zip.OpenReader("testdata/e00228e.zip")
	testutil.RequireNoError(t, err)
	defer fixture.Close()
	synctest.Test(t, func(t *testing.T) {
		cluster := openDirectories(t, &fixture.Reader)
		time.Sleep(10 * time.Second)
		checkOIDs(t, copyByBackup(t, cluster, "0.2.0"), "e00228e")
	})
}

// setFormatVersion makes the directory of a stopped node look as if the release of version had opened it last.
func setFormatVersion(t *testing.T, cluster *servertest.Cluster, id clusterid.NodeID, version byte) {
	disk := cluster.CopyDisk(id)
	file, err := disk.Open("data/membership")
	testutil.RequireNoError(t, err)
	data, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	data = append([]byte{version}, data[1:len(data)-crc32.Size]...)
	servertest.WriteFile(t, disk, "data/membership", binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
	cluster.ReplaceDisk(id, disk)
}

func TestUpgradeKeepsTheNumberingOfTheReleaseThatServedLast(t *testing.T) {
	for name, test := range map[string]struct {
		clusterVersion, secondNodeVersion byte
		missesTerm                        bool
		expectedRelease                   string
	}{
		"missed upgrade":           {3, 2, true, "e00228e"},
		"abandoned upgrade":        {2, 3, true, "0.2.0"},
		"abandoned after the stop": {2, 3, false, "0.2.0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
				if test.missesTerm {
					cluster.Kill(1, 2, 3)
					cluster.Restart(1, 3)
					time.Sleep(10 * time.Second)
				}
				servertest.Execute(t, cluster.Connect(1), "CREATE ROLE clerk")
				cluster.Kill(1, 2, 3)
				setFormatVersion(t, cluster, 1, test.clusterVersion)
				setFormatVersion(t, cluster, 2, test.secondNodeVersion)
				cluster.Restart(1, 2)
				cluster.WaitUntilReady(2)
				checkOIDs(t, cluster, test.expectedRelease)
				time.Sleep(10 * time.Second)
				checkOIDs(t, cluster, test.expectedRelease)
				checkOIDs(t, copyByBackup(t, cluster, ""), test.expectedRelease)
			})
		})
	}
}

// Node 1 cannot record its numbering until node 3 has confirmed it.
func TestNodeThatJoinsDuringAnUpgradeKeepsBuiltInOIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"},
			Configure: func(id clusterid.NodeID, config *server.Config) {
				if id > 3 {
					config.JoinAddresses = config.JoinAddresses[:1]
				}
			},
		})
		cluster.Kill(1, 2, 3)
		setFormatVersion(t, cluster, 1, 2)
		setFormatVersion(t, cluster, 3, 2)
		cluster.Isolate(3)
		cluster.Restart(1, 2, 3)
		joiner := cluster.StartNode("us-east")
		defer time.AfterFunc(15*time.Second, cluster.Network.Heal).Stop()
		cluster.WaitUntilReady(joiner)
		oid := servertest.QueryValue[int](t, cluster.Connect(joiner), "SELECT 'pg_settings'::regclass::oid::int")
		if expected := releaseOIDs["0.2.0"][0]; oid != expected {
			t.Errorf("pg_settings has OID %d on the new node, expected %d", oid, expected)
		}
	})
}
