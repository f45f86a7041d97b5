package integration

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

// nodeFileKinds has a pattern for each kind of file that a stopped node has, with the number of offsets to damage. The
// tests of damaged_records_test.go damage every record.
var nodeFileKinds = map[string]int{
	"membership": 1, "membership.copy": 1, "notifications.end": 1, "LOCK": 1,
	"wal/*.wal": 3, "wal/*.spare": 1, "wal/end": 1, "witness/*.wal": 3, "witness/*.spare": 1,
	"store/*.sst": 3, "store/MANIFEST-*": 5, "store/manifest-checksum": 1, "store/OPTIONS-*": 1, "store/*.log": 1,
	"store/LOCK": 1, "store/marker.manifest.*": 1, "store/marker.format-version.*": 1,
}

// stockModel is the expected content of a global and a regional table.
type stockModel struct {
	t       *testing.T
	cluster *servertest.Cluster
	// version is the number of calls of write.
	version int
}

var stockTables = []string{"global_stock", "regional_stock"}

func newStockModel(t *testing.T, cluster *servertest.Cluster) *stockModel {
	servertest.Execute(t, cluster.Connect(1), `
		CREATE TABLE global_stock (id int PRIMARY KEY, note text) WITH (locality = 'global');
		CREATE TABLE regional_stock (id int PRIMARY KEY, note text) WITH (home_region = 'us-east')`)
	return &stockModel{t: t, cluster: cluster}
}

// commit deletes, updates and inserts rows. That leaves the identifiers from version to version+9.
func (m *stockModel) commit() {
	m.version++
	connection := m.cluster.Connect(1)
	defer connection.Close(m.t.Context())
	for _, table := range stockTables {
		servertest.Execute(m.t, connection, fmt.Sprintf(`DELETE FROM %[1]s WHERE id < %[2]d;
			INSERT INTO %[1]s SELECT id, 'stock %[2]d.' FROM generate_series(%[2]d, %[2]d + 9) id
			ON CONFLICT (id) DO UPDATE SET note = excluded.note`, table, m.version))
	}
}

// write commits, and flushes the rows.
func (m *stockModel) write() {
	m.commit()
	time.Sleep(5 * time.Second)
	for _, node := range m.cluster.ListNodes() {
		testutil.RequireNoError(m.t, m.cluster.GetServer(node).Placement().Host.Engine.Flush())
	}
}

// check compares the answers and the stored rows of each node with the model.
func (m *stockModel) check(description string) {
	m.checkAnswers(description)
	for _, node := range m.cluster.ListNodes() {
		if current, other := m.countStoredRows(node); current != 10*len(stockTables) || other > 0 {
			m.t.Fatalf("%s: node %d stores %d current rows and %d others", description, node, current, other)
		}
	}
}

func (m *stockModel) checkAnswers(description string) {
	for _, node := range m.cluster.ListNodes() {
		connection := m.cluster.Connect(node)
		for _, table := range stockTables {
			actual := servertest.QueryValue[string](m.t, connection,
				"SELECT concat_ws(' ', count(*), min(id), max(id), min(note), max(note)) FROM "+table)
			if expected := fmt.Sprintf("10 %d %d stock %[1]d. stock %[1]d.", m.version, m.version+9); actual != expected {
				m.t.Fatalf("%s: node %d answers %q for %s, expected %q", description, node, actual, table, expected)
			}
		}
		testutil.RequireNoError(m.t, connection.Close(m.t.Context()))
	}
}

func (m *stockModel) countStoredRows(node clusterid.NodeID) (currentCount, otherCount int) {
	engine := m.cluster.GetServer(node).Placement().Host.Engine
	groups, err := engine.ListGroups()
	testutil.RequireNoError(m.t, err)
	for _, group := range groups {
		testutil.RequireNoError(m.t, engine.Group(group).Scan(storage.AllKeys, false, func(_ []byte, row kvrow.Row, _ hlc.Timestamp) bool {
			if strings.Contains(string(row), fmt.Sprintf("stock %d.", m.version)) {
				currentCount++
			} else if strings.Contains(string(row), "stock ") {
				otherCount++
			}
			return true
		}))
	}
	return currentCount, otherCount
}

// stopAndReadFiles stops node as an operator does.
func (m *stockModel) stopAndReadFiles(node clusterid.NodeID) disktest.Files {
	m.cluster.GetServer(node).Drain(m.t.Context())
	disk := m.cluster.GetDisk(node) // Unlike the result of Kill, it keeps the files that were not synced.
	m.cluster.Kill(node)
	return disktest.ReadFiles(m.t, disk, servertest.DataDirectory)
}

func listFilesOfKind(files disktest.Files, pattern string) []string {
	return slices.DeleteFunc(files.ListPaths(), func(name string) bool {
		isMatch, _ := path.Match(path.Join(servertest.DataDirectory, pattern), name)
		return !isMatch
	})
}

// listDamagesOfKind damages the first and the last file that matches pattern.
func listDamagesOfKind(files disktest.Files, pattern string) (descriptions []string, damages []disktest.Files) {
	names := listFilesOfKind(files, pattern)
	if len(names) > 2 {
		names = slices.Delete(names, 1, len(names)-1)
	}
	for _, name := range names {
		stride := len(strings.TrimRight(files[name], "\x00"))/nodeFileKinds[pattern] + 1
		for description, damaged := range files.ListDamages(name, stride) {
			descriptions, damages = append(descriptions, description), append(damages, damaged)
		}
	}
	return descriptions, damages
}

func TestS12NodeWithAnyDamagedFileAgreesWithItsPeersAfterTwoRestarts(t *testing.T) {
	testutil.SkipIfShort(t, "it restarts a node hundreds of times")
	for pattern := range maps.Keys(nodeFileKinds) {
		if pattern == "wal/end" {
			continue // Only a group's only voter has it.
		}
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkDamagesWithPeers(t, pattern) })
		})
	}
}

func checkDamagesWithPeers(t *testing.T, pattern string) {
	cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
	model := newStockModel(t, cluster)
	model.write()
	cluster.Restart(2)
	waitUntilVoterAgain(t, cluster, 2)
	for i, damageCount := 0, 1; i < damageCount; i++ {
		model.write()
		descriptions, damages := listDamagesOfKind(model.stopAndReadFiles(2), pattern)
		if i == 0 {
			damageCount = len(damages)
		}
		if len(damages) == 0 {
			t.Fatal("no file matches")
		}
		cluster.ReplaceDisk(2, damages[i%len(damages)].CreateDisk(t))
		cluster.Restart(2)
		model.checkRejoinedNode(descriptions[i%len(damages)], 2)
	}
}

// checkRejoinedNode follows the start of node on a damaged disk. It writes, and restarts the node again.
func (m *stockModel) checkRejoinedNode(description string, node clusterid.NodeID) {
	defer func() {
		if m.t.Failed() {
			m.t.Log("the damage was", description)
		}
	}()
	waitUntilVoterAgain(m.t, m.cluster, node)
	m.scanStore(node)
	waitUntilVoterAgain(m.t, m.cluster, node)
	m.checkAnswers(description)
	m.write()
	m.cluster.Restart(node)
	waitUntilVoterAgain(m.t, m.cluster, node)
	m.check(description)
}

// scanStore reads every block, since only a read finds the damage of a table.
func (m *stockModel) scanStore(node clusterid.NodeID) {
	engine := m.cluster.GetServer(node).Placement().Host.Engine
	groups, _ := engine.ListGroups()
	for _, group := range groups {
		_ = engine.Group(group).Scan(storage.AllKeys, false, func([]byte, kvrow.Row, hlc.Timestamp) bool { return true })
	}
	time.Sleep(time.Second)
}

// checkOnlyCopy starts the only node on damaged. It reports whether the node stopped; otherwise it must have every row.
func (m *stockModel) checkOnlyCopy(description string, damaged disktest.Files) (hasStopped bool) {
	t, cluster := m.t, m.cluster
	disk := damaged.CreateDisk(t)
	before := readDataFiles(t, disk)
	cluster.ReplaceDisk(1, disk)
	cluster.Reboot(1)
	time.Sleep(5 * time.Second)
	select {
	case <-cluster.GetServer(1).Done():
		err := cluster.KillAndGetError(1)
		if !strings.Contains(err.Error(), "only voter") {
			t.Errorf("%s: the node stopped with %v, expected that it names its only voter", description, err)
		}
		// The damage of a table can lie in a block that the node reads only after its start.
		if !strings.Contains(description, ".sst flipped") && !maps.Equal(readDataFiles(t, cluster.GetDisk(1)), before) {
			t.Errorf("%s: the node changed its files", description)
		}
		return true
	default:
		m.check(description)
		m.write()
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		m.check(description)
		return false
	}
}

func TestOnlyCopyWithAnyDamagedFileKeepsItsRowsOrStopsUnchanged(t *testing.T) {
	testutil.SkipIfShort(t, "it restarts a node hundreds of times")
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		model := newStockModel(t, cluster)
		model.write()
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		model.write()
		files, version := model.stopAndReadFiles(1), model.version
		checkDamage := func(description string, damaged disktest.Files) {
			model.version = version
			model.checkOnlyCopy(description, damaged)
		}
		testedPaths := map[string]bool{}
		for _, pattern := range slices.Sorted(maps.Keys(nodeFileKinds)) {
			descriptions, damages := listDamagesOfKind(files, pattern)
			for i, damaged := range damages {
				checkDamage(descriptions[i], damaged)
			}
			for _, name := range files.ListPaths() {
				isMatch, _ := path.Match(path.Join(servertest.DataDirectory, pattern), name)
				testedPaths[name] = testedPaths[name] || isMatch
			}
		}
		for name, isTested := range testedPaths {
			if !isTested {
				t.Errorf("nodeFileKinds lacks %s", name)
			}
		}
		for _, directories := range [][]string{{"wal"}, {"store"}, {"witness"}, {"wal", "store"}} {
			damaged := maps.Clone(files)
			maps.DeleteFunc(damaged, func(name, _ string) bool { return slices.Contains(directories, path.Base(path.Dir(name))) })
			checkDamage(fmt.Sprint(directories, " deleted"), damaged)
		}
	})
}

func TestDamagedTemporaryFileFailsItsTransaction(t *testing.T) {
	const rows = "SELECT id, 'account-' || id || repeat('.', 300) AS name FROM generate_series(1, 30000) id"
	for name, statements := range map[string][2]string{
		"commit": {"INSERT INTO accounts " + rows, "COMMIT"},
		"read":   {"INSERT INTO accounts " + rows, "SELECT max(name) FROM accounts"},
		"sort":   {"DECLARE sorted CURSOR FOR SELECT * FROM (" + rows + " OFFSET 0) r ORDER BY -id; FETCH 1 FROM sorted", "FETCH ALL FROM sorted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
				servertest.Execute(t, cluster.Connect(1), "ALTER ROLE root SET statement_memory_limit = '4MB'")
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, "CREATE TABLE accounts (id int PRIMARY KEY, name text)")
				servertest.Execute(t, connection, "BEGIN; "+statements[0])
				if disktest.FlipText(t, cluster.GetDisk(1), "data/store/import", "account-1000.") == 0 {
					t.Fatal("no temporary file has the row")
				}
				if _, err := connection.Exec(t.Context(), statements[1]); servertest.GetSQLState(err) != "58030" {
					t.Errorf("got %v, expected 58030", err)
				}
				servertest.Execute(t, connection, "ROLLBACK")
				servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 0 FROM accounts")
			})
		})
	}
}
