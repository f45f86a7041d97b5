package integration

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

const createDoctors = `CREATE TABLE doctors (ward int, doctor int, is_on_call boolean, hours int, PRIMARY KEY (ward, doctor));
	CREATE TABLE totals (total bigint);
	INSERT INTO doctors SELECT ward, 0, false, 1000 FROM generate_series(0, 100) ward`

// A row enters and leaves the filter of a scan between two copies, so the target of the move has no version that matches.
func TestS30MoveKeepsTheConflictsOfFilteredScans(t *testing.T) {
	const scannerCount = 8
	for name, test := range map[string]struct{ enter, leave string }{
		"update":   {"UPDATE doctors SET is_on_call = true WHERE ward = $1", "UPDATE doctors SET is_on_call = false WHERE ward = $1"},
		"deletion": {"INSERT INTO doctors VALUES ($1, 1, true, 0)", "DELETE FROM doctors WHERE ward = $1 AND doctor = 1"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				writer, holder := cluster.Connect(localNode), cluster.Connect(remoteNode)
				servertest.Execute(t, writer, createDoctors)
				// The reservation delays the hand-over, while the move keeps copying changes.
				servertest.Execute(t, holder, "BEGIN")
				servertest.Execute(t, holder, "UPDATE doctors SET hours = hours - 1 WHERE ward = 100 AND doctor = 0 AND hours >= 1")
				target := servertest.QueryValue[int](t, writer, "SELECT regionsql.move_range('doctors', 0)")
				time.Sleep(5 * time.Second)
				var scanners []*pgx.Conn
				for ward := range scannerCount {
					servertest.Execute(t, writer, test.enter, ward)
					scanners = append(scanners, scanWard(t, cluster.Connect(localNode), ward))
					servertest.Execute(t, writer, test.leave, ward)
				}
				servertest.Execute(t, holder, "ROLLBACK")
				waitUntilDoctorsHaveMoved(t, writer, target)
				expectConflictOfEachScanner(t, scanners)
			})
		})
	}
}

// The first copy follows the start of the move by at least two round trips. On the source's leader, a scan and its
// deletion take one. So with two deletions in each round trip, one lies between the start and the first copy of its row.
func TestS30MoveKeepsTheDeletionsThatPrecedeItsCopy(t *testing.T) {
	const scannerCount, roundTrip = 60, 50 * time.Millisecond
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, LocalRoundTrip: roundTrip})
		writer := cluster.Connect(localNode)
		servertest.Execute(t, writer, createDoctors+"; INSERT INTO doctors SELECT ward, 1, true, 0 FROM generate_series(0, 100) ward")
		leader := clusterid.NodeID(servertest.QueryValue[int](t, writer, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'doctors'"))
		scanners, deleters := make([]*pgx.Conn, scannerCount), make([]*pgx.Conn, scannerCount)
		for ward := range scanners {
			scanners[ward], deleters[ward] = cluster.Connect(leader), cluster.Connect(leader)
		}
		target := servertest.QueryValue[int](t, writer, "SELECT regionsql.move_range('doctors', 0)")
		var clients sync.WaitGroup
		for ward := range scanners {
			clients.Go(func() {
				time.Sleep(time.Duration(ward) * roundTrip / 2)
				scanWard(t, scanners[ward], ward)
				servertest.Execute(t, deleters[ward], fmt.Sprintf("DELETE FROM doctors WHERE ward = %d AND doctor = 1", ward))
			})
		}
		clients.Wait()
		waitUntilDoctorsHaveMoved(t, writer, target)
		expectConflictOfEachScanner(t, scanners)
	})
}

func scanWard(t *testing.T, scanner *pgx.Conn, ward int) *pgx.Conn {
	servertest.Execute(t, scanner, fmt.Sprintf("BEGIN; SELECT count(*) AS count%d FROM doctors WHERE ward = %[1]d AND is_on_call", ward))
	return scanner
}

func waitUntilDoctorsHaveMoved(t *testing.T, connection *pgx.Conn, target int) {
	const isMoved = "SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'doctors'"
	for deadline := time.Now().Add(time.Minute); !servertest.QueryValue[bool](t, connection, isMoved, target); {
		if time.Now().After(deadline) {
			t.Fatalf("the table has not moved to group %d within a minute", target)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// expectConflictOfEachScanner lets half of them write. The others only read, after a lock that needs a newer snapshot.
func expectConflictOfEachScanner(t *testing.T, scanners []*pgx.Conn) {
	var clients sync.WaitGroup
	for ward, scanner := range scanners {
		statements := []string{insertTotal + "; COMMIT", fmt.Sprintf("SELECT pg_advisory_xact_lock(%d); TABLE doctors", ward)}[ward%2]
		clients.Go(func() { expectSQLState(t, scanner, fmt.Sprintf("the scan of ward %d", ward), statements, "40001") })
	}
	clients.Wait()
}
