package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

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
				servertest.Execute(t, writer, `CREATE TABLE doctors (ward int, doctor int, is_on_call boolean, hours int, PRIMARY KEY (ward, doctor));
					CREATE TABLE totals (total bigint);
					INSERT INTO doctors SELECT ward, 0, false, 1000 FROM generate_series(0, 100) ward`)
				// The reservation delays the hand-over, while the move keeps copying changes.
				servertest.Execute(t, holder, "BEGIN")
				servertest.Execute(t, holder, "UPDATE doctors SET hours = hours - 1 WHERE ward = 100 AND doctor = 0 AND hours >= 1")
				target := servertest.QueryValue[int](t, writer, "SELECT regionsql.move_range('doctors', 0)")
				time.Sleep(5 * time.Second)
				var scanners []*pgx.Conn
				for ward := range scannerCount {
					scanner := cluster.Connect(localNode)
					servertest.Execute(t, writer, test.enter, ward)
					servertest.Execute(t, scanner, fmt.Sprintf("BEGIN; SELECT count(*) AS count%d FROM doctors WHERE ward = %[1]d AND is_on_call", ward))
					servertest.Execute(t, writer, test.leave, ward)
					scanners = append(scanners, scanner)
				}
				servertest.Execute(t, holder, "ROLLBACK")
				const isMoved = "SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'doctors'"
				for !servertest.QueryValue[bool](t, writer, isMoved, target) {
					time.Sleep(10 * time.Millisecond)
				}
				for ward, scanner := range scanners {
					expectSQLState(t, scanner, fmt.Sprintf("the scan of ward %d", ward), insertTotal+"; COMMIT", "40001")
				}
			})
		})
	}
}
