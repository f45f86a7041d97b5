package integration

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// batchSenders send statements without waiting for a response in between.
var batchSenders = map[string]func(*testing.T, *pgx.Conn, []string) error{
	"query string": func(t *testing.T, connection *pgx.Conn, statements []string) error {
		_, err := connection.Exec(t.Context(), strings.Join(statements, "; "))
		return err
	},
	"named statements": func(t *testing.T, connection *pgx.Conn, statements []string) error {
		var batch pgx.Batch
		for _, statement := range statements {
			batch.Queue(statement)
		}
		return connection.SendBatch(t.Context(), &batch).Close()
	},
	"unnamed statements": func(t *testing.T, connection *pgx.Conn, statements []string) error {
		var batch pgconn.Batch
		for _, statement := range statements {
			batch.ExecParams(statement, nil, nil, nil, nil)
		}
		return connection.PgConn().ExecBatch(t.Context(), &batch).Close()
	},
}

// exceedBudget has one lock of remote delay 20 local buyers of the stock row.
func exceedBudget(t *testing.T, cluster *servertest.Cluster, remote *pgx.Conn) {
	time.Sleep(3 * time.Second)
	servertest.Execute(t, remote, "BEGIN; SELECT available FROM stock"+whereFirstSKU+" FOR UPDATE")
	var buyers sync.WaitGroup
	for range 20 {
		buyer := cluster.Connect(1)
		buyers.Go(func() { servertest.Execute(t, buyer, reserveWithoutGuard) })
	}
	servertest.Execute(t, remote, "ROLLBACK")
	buyers.Wait()
}

func TestHotRowRefusesNoBlockThatArrivesWithItsCommit(t *testing.T) {
	runWithHotRow(t, "", 1000, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		remote := cluster.Connect(2)
		const insertOrder = "INSERT INTO orders VALUES ('us-west')"
		lockingBlock := []string{"BEGIN", reserveWithoutGuard + " RETURNING available", insertOrder}
		// This one meets the budget only at its COMMIT.
		readingBlock := []string{"BEGIN", "SELECT available FROM stock" + whereFirstSKU, insertOrder}
		for name, send := range batchSenders {
			for _, block := range [][]string{lockingBlock, readingBlock} {
				exceedBudget(t, cluster, remote)
				err := send(t, remote, lockingBlock)
				if servertest.GetSQLState(err) != pgerror.HotRowBudgetExceeded {
					t.Errorf("%s without COMMIT: got %v, expected a refusal", name, err)
				}
				servertest.Execute(t, remote, "ROLLBACK")
				startedAt := time.Now()
				err = send(t, remote, slices.Concat(block, []string{"COMMIT"}))
				// The row stays hot for 2 s.
				if elapsed := time.Since(startedAt); err != nil || elapsed > time.Second {
					t.Errorf("%s %q with COMMIT: error %v after %v", name, block, err, elapsed)
				}
			}
		}
	})
}

func TestHotRowRefusesNoDecrementThatNeedsALock(t *testing.T) {
	runWithHotRow(t, createInStockIndex, 21, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		remote := cluster.Connect(2)
		exceedBudget(t, cluster, remote)
		// The sale of the last unit removes the row from the index.
		servertest.Execute(t, remote, "BEGIN; "+reserveWithoutGuard)
		servertest.Execute(t, remote, "COMMIT")
	})
}

func TestHotRowRefusesNoQueryStringThatEndsItsBlock(t *testing.T) {
	runWithHotRow(t, "", 1000, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		remote := cluster.Connect(2)
		const lock = "SELECT available FROM stock" + whereFirstSKU + " FOR UPDATE; "
		for _, block := range []string{
			"SELECT repeat('x', 1000) FROM generate_series(1, 600);" + lock + "COMMIT",
			"DECLARE c CURSOR FOR SELECT 1;" + lock + "/* done */ end",
			"SELECT pg_advisory_lock(1);" + lock + "COMMIT",
			lock + "ROLLBACK",
		} {
			exceedBudget(t, cluster, remote)
			expectSQLState(t, remote, "whole block", "BEGIN;"+block, "")
			servertest.Execute(t, remote, "ROLLBACK")
		}
		exceedBudget(t, cluster, remote)
		expectSQLState(t, remote, "open block", "BEGIN;"+lock+"SAVEPOINT s; ROLLBACK TO s", pgerror.HotRowBudgetExceeded)
	})
}
