package placement_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/placement"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

func TestCursorKeepsItsSnapshotAcrossAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		reader := cluster.Connect(4)
		servertest.Execute(t, reader, `BEGIN; DECLARE c CURSOR FOR
			SELECT generate_series(1, 100000) UNION ALL SELECT available FROM stock WHERE id = 2`)
		servertest.Execute(t, connection, "UPDATE stock SET available = 7")
		moveStockRow(t, connection, 2)
		servertest.Execute(t, reader, "MOVE 100000 c")
		if available := servertest.QueryValue[int](t, reader, "FETCH c"); available != 1 {
			t.Errorf("FETCH returned %d, expected 1", available)
		}
	})
}

func TestBackupSucceedsBesideAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		// Each table costs the backup a round trip between regions.
		for _, name := range "abcdefghijklmnopqrstuvwxyz" {
			servertest.Execute(t, connection, "CREATE TABLE "+string(name)+" (id int PRIMARY KEY) WITH (read_replicas = 0)")
		}
		servertest.Execute(t, connection, "INSERT INTO z VALUES (1)")
		reader := cluster.Connect(4)
		for moveDelay := -time.Second; moveDelay <= time.Second; moveDelay += 250 * time.Millisecond {
			result := make(chan error, 1)
			go func() {
				time.Sleep(-moveDelay)
				_, err := reader.PgConn().CopyTo(t.Context(), io.Discard, "COPY regionsql.backup TO STDOUT")
				result <- err
			}()
			time.Sleep(moveDelay)
			servertest.Execute(t, connection, "SELECT regionsql.move_range('z', 1)")
			if err := <-result; err != nil {
				t.Errorf("a move %v after the start of the backup: %v", moveDelay, err)
			}
			waitForMoves(t, connection)
		}
	})
}

func TestBackupOutlastsAnEarlyCutOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		// Each table costs the backup a round trip between regions.
		for _, name := range "abcdefghijklmnopqrstuvwxyz" {
			servertest.Execute(t, connection, "CREATE TABLE "+string(name)+" (id int PRIMARY KEY) WITH (read_replicas = 0)")
		}
		servertest.Execute(t, connection, "INSERT INTO z VALUES (1)")
		reader := cluster.Connect(4)
		servertest.Execute(t, reader, "SET unavailable_timeout = '1min'")
		for cutDelay := time.Duration(0); cutDelay < 2500*time.Millisecond; cutDelay += 400 * time.Millisecond {
			result := make(chan error, 1)
			go func() {
				_, err := reader.PgConn().CopyTo(t.Context(), io.Discard, "COPY regionsql.backup TO STDOUT")
				result <- err
			}()
			time.Sleep(cutDelay)
			cluster.Isolate(4)
			servertest.Execute(t, connection, "UPDATE z SET id = id + 1")
			time.Sleep(6 * time.Second)
			cluster.Network.Heal()
			if err := <-result; err != nil {
				t.Errorf("a cut %v after the start of the backup: %v", cutDelay, err)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestPinnedSnapshotOutlastsARestartOfALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{})
		connection := cluster.Connect(5)
		servertest.Execute(t, connection, "CREATE TABLE stock (id int PRIMARY KEY, available int) WITH (read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 1)")
		const isUnchanged = "SELECT sum(available) = 1 FROM stock"
		readers := []*pgx.Conn{cluster.Connect(4), cluster.Connect(4)}
		servertest.Execute(t, readers[0], "BEGIN READ ONLY; "+isUnchanged)
		servertest.Execute(t, readers[1],
			"BEGIN; DECLARE c CURSOR FOR SELECT false FROM generate_series(1, 100000) UNION ALL "+isUnchanged)
		time.Sleep(3 * time.Second)
		const leaderQuery = "SELECT node_id FROM regionsql.replicas WHERE home_region = 'us-east' AND role = 'leader'"
		leader := clusterid.NodeID(servertest.QueryValue[int](t, connection, leaderQuery))
		servertest.Execute(t, connection, "UPDATE stock SET available = 0")
		time.Sleep(10 * time.Second)
		cluster.GetServer(leader).Drain(t.Context()) // It flushes the store, so the restart does not replay the update.
		cluster.Restart(leader)
		cluster.WaitUntilReady(leader)
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT $1 IN ("+leaderQuery+")", int(leader))
		if _, err := readers[1].Exec(t.Context(), "MOVE 100000 c"); err != nil {
			t.Errorf("MOVE returned %v", err)
		}
		for i, query := range []string{isUnchanged, "FETCH c"} {
			var isEqual bool
			if err := readers[i].QueryRow(t.Context(), query).Scan(&isEqual); err != nil || !isEqual {
				t.Errorf("%s returned %t and the error %v, expected the row as of the snapshot", query, isEqual, err)
			}
		}
	})
}

func TestPinnedSnapshotWaitsForAnUnreachableVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{})
		connection, reader := cluster.Connect(5), cluster.Connect(4)
		servertest.Execute(t, connection, "CREATE TABLE stock (id int PRIMARY KEY, available int) WITH (read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 1)")
		const isUnchanged = "SELECT sum(available) = 1 FROM stock"
		servertest.Execute(t, reader, "SET unavailable_timeout = '1min'")
		servertest.Execute(t, reader, "BEGIN READ ONLY; "+isUnchanged)
		time.Sleep(3 * time.Second)
		servertest.Execute(t, connection, "UPDATE stock SET available = 0")
		time.Sleep(10 * time.Second)
		const leaderQuery = "SELECT node_id FROM regionsql.replicas WHERE home_region = 'us-east' AND role = 'leader'"
		leader := clusterid.NodeID(servertest.QueryValue[int](t, connection, leaderQuery))
		restarted, blocked := leader%3+1, (leader+1)%3+1
		for _, node := range []clusterid.NodeID{restarted, leader} {
			cluster.GetServer(node).Drain(t.Context())
			cluster.Restart(node)
			cluster.WaitUntilReady(node)
		}
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT $1 IN ("+leaderQuery+")", int(leader))
		setBlocked := func(isBlocked bool) {
			for _, node := range cluster.ListNodes() {
				cluster.Network.SetBlocked(servertest.GetHost(blocked), servertest.GetHost(node), isBlocked)
				cluster.Network.SetBlocked(servertest.GetHost(node), servertest.GetHost(blocked), isBlocked)
			}
		}
		setBlocked(true)
		defer time.AfterFunc(5*time.Second, func() { setBlocked(false) }).Stop()
		var isEqual bool
		if err := reader.QueryRow(t.Context(), isUnchanged).Scan(&isEqual); err != nil || !isEqual {
			t.Errorf("the read returned %t and the error %v, expected the row as of the snapshot", isEqual, err)
		}
	})
}

func TestOtherNodesReadAPinnedSnapshotAcrossAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		exporter := cluster.GetStore(1).NewSession().Begin(kv.TxnOptions{ReadOnly: true})
		exporter.BeginStatement(kv.StatementOptions{})
		if err := exporter.RequireSnapshot(t.Context(), kv.PinnedSnapshot); err != nil {
			t.Fatal(err)
		}
		snapshot := exporter.ReadTimestamp()
		countRows := func(node clusterid.NodeID, snapshot hlc.Timestamp) (rowCount int, err error) {
			txn := cluster.GetStore(node).NewSession().Begin(kv.TxnOptions{ReadOnly: true, Snapshot: snapshot})
			defer txn.Rollback()
			catalog, err := new(schema.Cache).GetCatalog(t.Context(), txn)
			if err != nil {
				return 0, err
			}
			layout := table.NewLayout(catalog.FindTable(schema.PublicNamespaceOID, "stock"), cluster.GetStore(1).InitialRegions())
			err = table.VisitPairs(t.Context(), txn, table.NewScans(layout.Primary().ListSpans(), 0), kv.ReadOptions{},
				func(kv.Pair) error { rowCount++; return nil })
			return rowCount, err
		}
		servertest.Execute(t, connection, "DELETE FROM stock WHERE id <= 2")
		moveStockRow(t, connection, 2)
		time.Sleep(10 * time.Second)
		for _, node := range cluster.ListNodes() {
			if rowCount, err := countRows(node, snapshot); rowCount != 3 || err != nil {
				t.Errorf("node %d read %d rows with the error %v, expected 3", node, rowCount, err)
			}
		}
		exporter.Rollback()
		time.Sleep(10 * time.Second)
		if _, err := countRows(2, snapshot); pgerror.GetCode(err) != "40001" {
			t.Errorf("a read after the end of the pin returned %v, expected 40001", err)
		}
	})
}
